# Alert rules for one cluster, scraped as the job "orthant".
groups:
  - name: orthant
    rules:
      - alert: OrthantNodeDown
        expr: >-
          up{job="orthant"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it; its ranges have one replica less."
      - alert: OrthantRangeWithoutLeader
        expr: >-
          max(orthant_replicas_leaderless) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A range has no leader, so it refuses writes. Find it with `orthant ranges`, and restart its nodes."
      - alert: OrthantRequestsFailing
        expr: >-
          sum(rate(orthant_http_requests_seconds_count{endpoint=~".* /v1/.*",outcome=~"range_unavailable|tag_incomplete|timeout|internal"}[5m]))
          / sum(rate(orthant_http_requests_seconds_count{endpoint=~".* /v1/.*"}[5m])) > 0.01
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of requests fail with range_unavailable, tag_incomplete, timeout or internal."
      - alert: OrthantOverloaded
        expr: >-
          sum by (instance) (rate(orthant_http_requests_seconds_count{outcome="overloaded"}[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses requests with 429. Add nodes, or spread the clients."
      - alert: OrthantCountsSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(orthant_http_requests_seconds_bucket{endpoint="POST /v1/count"}[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of counts is above 250 ms. See the slow-query log."
      - alert: OrthantDiskSlow
        expr: >-
          rate(orthant_wal_batch_seconds_sum[5m]) / rate(orthant_wal_batch_seconds_count[5m]) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A log write on {{ $labels.instance }} takes over 50 ms on average."
      - alert: OrthantDiskAlmostFull
        expr: >-
          disk_free_bytes{job="orthant"} / disk_total_bytes < 0.15
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free. A node stops when its log cannot be written."
      - alert: OrthantHeapAlmostFull
        expr: >-
          jvm_gc_live_data_size_bytes{job="orthant"} / jvm_gc_max_data_size_bytes > 0.85
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Live data fills over 85% of the heap of {{ $labels.instance }}."
      - alert: OrthantReplicasRecovering
        expr: >-
          orthant_replicas_recovering > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has voters that still do not count after a reboot or the loss of a disk."
      - alert: OrthantReplicasUnverified
        expr: >-
          orthant_replicas_unverified > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has voters that do not count, in ranges without a leader. Its log names the nodes and the remedy."
      # These two counters can be positive in their first sample, which increase() would miss.
      - alert: OrthantReplicaDamaged
        expr: >-
          (orthant_replica_damaged_total > 0 unless orthant_replica_damaged_total == orthant_replica_damaged_total offset 1h)
          or (orthant_replica_damaged_total > 0 and on (instance) process_uptime_seconds < 3600)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a damaged replica and rebuilds it. Check its disk."
      - alert: OrthantReplicasDiffer
        expr: >-
          orthant_replica_digest_mismatches_total > 0 unless orthant_replica_digest_mismatches_total == orthant_replica_digest_mismatches_total offset 1h
        labels: { severity: critical }
        annotations:
          summary: "The replicas of a range had different content. See the log of {{ $labels.instance }}."
      - alert: OrthantBackupOverdue
        expr: >-
          time() - max(orthant_backup_last_success_timestamp_seconds) > 2 * (max(orthant_backup_interval_seconds) > 0)
        for: 1h
        labels: { severity: critical }
        annotations:
          summary: "No backup has succeeded for two intervals of the schedule. Search the nodes' logs for `scheduled backup`."
      - alert: OrthantErasuresDelayed
        expr: >-
          orthant_backup_erasure_delay_seconds > 300
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write erasures to the backup location, so a restore would bring those users back. See its log."
      - alert: OrthantErasuresDropped
        expr: >-
          increase(orthant_backup_erasure_gaps_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} dropped erasures that it could not write to the backup location. Repair that, and take a new backup."
      - alert: OrthantCertificateExpiring
        expr: >-
          orthant_certificate_expiry_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run `orthant certificates` again."
      - alert: OrthantAuthenticationFailing
        expr: >-
          sum(rate(orthant_http_requests_seconds_count{outcome=~"unauthenticated|forbidden"}[5m])) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A client keeps using a wrong or revoked token, or lacks a role."
