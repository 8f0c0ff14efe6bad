package io.orthant.server.http;

import io.orthant.server.backup.BackupCoordinator;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.ingest.Importer;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.recovery.RecoveryCoordinator;
import io.orthant.server.replica.voters.VoterReporter;
import io.orthant.server.security.TokenRegistry;

/** The components of a node that the API exposes. */
public record NodeServices(
        ClusterView view,
        ClusterAdmin admin,
        TokenRegistry tokens,
        QueryCoordinator queries,
        WriteCoordinator writes,
        TagCoordinator tagOperations,
        DefinitionCoordinator definitions,
        Importer importer,
        BackupCoordinator backups,
        RecoveryCoordinator recovery,
        VoterReporter voterReporter) {}
