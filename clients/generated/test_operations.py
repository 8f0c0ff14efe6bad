"""Runs every operation of the generated Python client against node processes with TLS and tokens."""

import gzip
import http.server
import json
import os
import re
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import openapi_client as api
import pytest
import urllib3

CHECKOUT = Path(__file__).parents[2]
LAUNCHER = CHECKOUT / "bin" / "orthant"
USER_IDS = {"integer": [1, 2**31, str(2**53 + 1), str(2**63 - 1)], "string": ["007", "user-7", "größe", "a+b"]}
successful_operations = set()


class Client:
    """Has the operations of all generated API classes, and records those that succeed."""

    def __init__(self, url, security_directory, token=None):
        self.url = url
        self.security_directory = security_directory
        configuration = api.Configuration(
            host=url,
            access_token=token or (security_directory / "admin-token").read_text().strip(),
            ssl_ca_cert=str(security_directory / "ca.pem"),
        )
        transport = api.ApiClient(configuration)
        self.groups = [getattr(api, name)(transport) for name in dir(api) if name.endswith("Api")]

    def __getattr__(self, name):
        [operation] = [getattr(group, name) for group in self.groups if hasattr(group, name)]

        def call_operation(*arguments, **parameters):
            result = operation(*arguments, **parameters)
            successful_operations.add(name.replace("_", ""))
            return result

        return call_operation


def call_until_success(call):
    deadline = time.monotonic() + 120
    while True:
        try:
            return call()
        except (api.ApiException, urllib3.exceptions.HTTPError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


@contextmanager
def start_cluster(directory, node_count, id_type, backup_directory):
    security_directory = directory / "security"
    subprocess.run([LAUNCHER, "certificates", "--dir", security_directory, "127.0.0.1"], check=True)
    with ExitStack() as sockets:
        servers = [sockets.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2 * node_count)]
        addresses = [f"127.0.0.1:{server.getsockname()[1]}" for server in servers]
    environment = {**os.environ, "ORTHANT_SERVER_JAVA_OPTS": "-Xmx256m -XX:TieredStopAtLevel=1"}
    with ExitStack() as processes:
        for index in range(node_count):
            command = [LAUNCHER, "server", f"--node-id=n{index + 1}", f"--data-dir={directory}/n{index + 1}"]
            command += [f"--http={addresses[2 * index]}", f"--listen={addresses[2 * index + 1]}"]
            command += [f"--seeds={addresses[1]}", f"--security-dir={security_directory}/127.0.0.1"]
            command += [f"--anchor-dir={directory}/anchors", f"--backup-dir={backup_directory}"]
            command += ["--manual-placement", "--warm-up=0"]
            process = processes.enter_context(subprocess.Popen(command, env=environment))
            processes.callback(process.kill)
        client = Client(f"https://{addresses[0]}", security_directory)
        call_until_success(client.check_health)
        client.initialize_cluster(api.InitializeClusterRequest(node_count=node_count, id_type=id_type))
        call_until_success(client.check_voters)
        yield client


@pytest.fixture(scope="module", params=list(USER_IDS))
def id_type(request):
    return request.param


@pytest.fixture(scope="module")
def backup_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("backups")


@pytest.fixture(scope="module")
def client(tmp_path_factory, id_type, backup_directory):
    """A node with two ranges. The tag set:a has the four USER_IDS, and set:b has the first two."""
    with start_cluster(tmp_path_factory.mktemp("cluster"), 1, id_type, backup_directory) as client:
        client.split_range(api.SplitRangeRequest(at_id=api.Id(2**62)))
        user_ids = encode_ids(USER_IDS[id_type])
        updates = [
            api.Update(op="add", tag="set:a", user_ids=user_ids),
            api.Update(op="add", tag="set:b", user_ids=user_ids),
            api.Update(op="remove", tag="set:b", user_ids=user_ids[2:]),
        ]
        request = api.ApplyUpdatesRequest(updates=updates, producer_id="test", sequence=2**40)
        assert client.apply_updates(request).update_count == 10
        yield client


@pytest.fixture(scope="module")
def large_cluster(tmp_path_factory, id_type, backup_directory):
    """A client of four empty nodes, since a move needs a node without the range."""
    with start_cluster(tmp_path_factory.mktemp("cluster"), 4, id_type, backup_directory) as client:
        yield client


def encode_ids(user_ids):
    return [api.UserId(user_id) for user_id in user_ids]


def count_users(client, expression):
    return client.count(api.CountRequest(expression=expression)).count


def get_tag_counts(response):
    return [(entry.tag, entry.count) for entry in response.tags]


def test_queries_by_url(client):
    assert client.count_by_url("set:a AND NOT set:b").count == 2
    assert client.count_all_by_url(["set:a", "set:b"]).counts == [4, 2]
    assert client.get_overlap_by_url(["set:a", "set:b"]).counts == [[4, 2], [2, 2]]
    breakdown = client.get_breakdown_by_url("set:b", prefix="set:", base="set:a", sort="index")
    assert [(entry.tag, entry.index) for entry in breakdown.tags] == [("set:b", 200), ("set:a", 100)]
    assert client.get_aggregate_by_url("set:a", "SUM(set:*)", bounds=["2"]).histogram == [2, 2]
    assert client.get_crosstab_by_url("set:a", ["set:*", "set:b; NOT set:b"]).counts == [2, 2, 2, 0]


def test_queries(client):
    assert count_users(client, "set:a AND NOT set:b") == 2
    assert client.count(api.CountRequest(expression="x", allow_unknown_tags=True)).unknown_tags == ["x"]
    assert client.count_all(api.CountAllRequest(expressions=["set:a", "set:b"])).counts == [4, 2]
    assert client.get_overlap(api.GetOverlapRequest(expressions=["set:a", "set:b"])).counts == [[4, 2], [2, 2]]
    aggregate = client.get_aggregate(api.GetAggregateRequest(expression="set:a", value="SUM(set:*)"))
    assert (aggregate.count, aggregate.sum, aggregate.mean) == (4, "6", "1.5")
    dimensions = [api.Dimension(prefix="set:"), api.Dimension(expressions=[api.NamedExpression(expression="set:b")])]
    assert client.get_crosstab(api.GetCrosstabRequest(expression="ALL", dimensions=dimensions)).counts == [2, 2]
    assert not client.look_up_user(api.LookUpUserRequest(user_id=api.UserId("12345"))).known
    for selection, expected in [
        ({"top": 1}, [("set:a", 4)]),
        ({"prefix": "set:"}, [("set:a", 4), ("set:b", 2)]),
        ({"tags": ["set:b"]}, [("set:b", 2)]),
        ({"tags": []}, []),
    ]:
        assert get_tag_counts(client.get_breakdown(api.GetBreakdownRequest(expression="ALL", **selection))) == expected
    first_page = client.list_tags(prefix="set:", limit=1, from_id="0", to_id=str(2**63))
    last_page = client.list_tags(prefix="set:", from_tag=first_page.next_tag)
    assert get_tag_counts(first_page) + get_tag_counts(last_page) == [("set:a", 4), ("set:b", 2)]
    assert last_page.next_tag is None


def test_error_has_a_problem_document(client):
    with pytest.raises(api.ApiException) as failure:
        count_users(client, "set:a AND")
    assert api.Problem.from_dict(json.loads(failure.value.body)).code == api.ErrorCode.INVALID_EXPRESSION


def test_exports(client, id_type):
    pages = [client.list_users(api.ListUsersRequest(expression="set:a", limit=1))]
    while pages[-1].next_id is not None:
        pages.append(client.list_users(api.ListUsersRequest(expression="set:a", limit=1, from_id=pages[-1].next_id)))
    listed_ids = [user_id.actual_instance for page in pages for user_id in page.user_ids]
    assert sorted(listed_ids, key=str) == sorted(USER_IDS[id_type], key=str)

    plan = client.plan_export(api.PlanExportRequest(expression="set:a"))
    requests = [
        api.ExportUsersRequest(expression="set:a", version=plan.version, from_id=part.from_id, to_id=part.to_id)
        for part in plan.parts
    ]
    assert b"".join(map(client.export_users, requests)).decode().splitlines() == list(map(str, listed_ids))


def test_imports(client, id_type):
    table = f"user_id,plan\n{USER_IDS[id_type][2]},paid\n".encode()
    assert client.import_data(format="csv", tag_columns="plan", body=gzip.compress(table)).update_count == 1
    assert count_users(client, "plan:paid AND set:a") == 1
    export_format, import_format = ("roaring64", "roaring64") if id_type == "integer" else ("text", "ids")
    content = client.export_users(api.ExportUsersRequest(expression="set:a", format=export_format))
    assert client.import_data(format=import_format, tag="copy é+", mode="replace", body=content).update_count == 4
    assert count_users(client, '"copy é+" AND set:a') == 4


def test_saves_and_drops(client):
    for tag in ("saved:1", "saved:2", "saved:3"):
        assert client.save_tag(api.SaveTagRequest(tag=tag, expression="set:b")).count == 2
    for selection in ({"tag": "saved:1"}, {"tags": ["saved:2"]}, {"prefix": "saved:"}):
        assert client.drop_tag(api.DropTagRequest(**selection)).dropped_count == 1


def test_deletions(client):
    known_ids, all_ids = encode_ids([50, 51]), encode_ids([50, 52])
    client.apply_updates(api.ApplyUpdatesRequest(updates=[api.Update(op="add", tag="deleted", user_ids=known_ids)]))
    assert client.find_unknown_users(api.FindUnknownUsersRequest(user_ids=all_ids)).user_ids == ["52"]
    expected = api.Deletions(deleted_count=1, unknown_count=1)
    assert client.delete_users(api.DeleteUsersRequest(user_ids=all_ids, suppress=True)) == expected
    deletion = api.Update(op="delete", user_ids=known_ids)
    assert client.apply_updates(api.ApplyUpdatesRequest(updates=[deletion])).deletions == expected
    assert client.unsuppress_users(api.UnsuppressUsersRequest(user_ids=all_ids)).unsuppressed_count == 2


def test_streams(client, id_type):
    seek = api.StreamChange(op="seek", stream="s", position=api.StreamPosition(epoch=1, offset=10))
    client.change_streams(api.ChangeStreamsRequest(changes=[seek]))
    position = api.StreamPosition(epoch=1, offset=2**40)
    expected = [api.StreamChangeExpectedInner(from_id=api.Id(0), offset=10)]
    advance = api.StreamChange(op="advance", stream="s", position=position, expected=expected)
    update = api.Update(op="add", tag="streamed", user_ids=encode_ids(USER_IDS[id_type][:1]))
    client.change_streams(api.ChangeStreamsRequest(changes=[advance], updates=[update]))
    response = client.change_streams(api.ChangeStreamsRequest(changes=[api.StreamChange(op="read", stream="s")]))
    assert {segment.position.offset for segment in response.segments} == {10, 2**40}
    assert count_users(client, "streamed") == 1


def test_retention_rules(client):
    token = client.set_retention_rule(api.SetRetentionRuleRequest(prefix="day:", prepare=True)).fencing_token
    client.set_retention_rule(api.SetRetentionRuleRequest(prefix="day:", max_idle_seconds=86400, fencing_token=token))
    assert [(rule.prefix, rule.max_idle_seconds) for rule in client.list_retention_rules().rules] == [("day:", 86400)]
    client.set_retention_rule(api.SetRetentionRuleRequest(prefix="day:"))
    assert client.list_retention_rules().rules == []


def test_definitions(client):
    client.set_time_zone(api.SetTimeZoneRequest(time_zone="Asia/Tokyo"))
    assert client.get_time_zone().time_zone == "Asia/Tokyo"
    client.put_definition(api.PutDefinitionRequest(name="second", expression="set:b"))
    assert [definition.name for definition in client.list_definitions().definitions] == ["second"]
    assert count_users(client, "@second") == 2
    client.delete_definition(api.DeleteDefinitionRequest(name="second"))
    assert client.list_definitions().definitions == []


def test_tokens(client, id_type):
    token = client.create_token(api.CreateTokenRequest(name="ana", roles=["count", "write"], tag_prefix="ana/")).token
    analyst = Client(client.url, client.security_directory, token)
    assert analyst.get_identity().tag_prefix == "ana/"
    update = api.Update(op="add", tag="ana/list", user_ids=encode_ids([USER_IDS[id_type][0], 99]))
    assert analyst.apply_updates(api.ApplyUpdatesRequest(updates=[update])).matches.match_rate == 0.5
    assert "ana" in [principal.name for principal in client.list_tokens().tokens]
    assert client.revoke_token(api.RevokeTokenRequest(name="ana")).pending_node_ids == []


def test_groups(client):
    client.set_group(api.SetGroupRequest(name="team", roles=["count"], read_prefixes=["set:"], min_audience_size=100))
    assert [group.read_prefixes for group in client.list_groups().groups] == [["set:"]]
    token = client.create_token(api.CreateTokenRequest(name="member", groups=["team"], expires_in_seconds=600)).token
    member = Client(client.url, client.security_directory, token)
    assert member.get_identity().limits.min_audience_size == 100
    assert count_users(member, "set:b") is None
    assert member.explain_count(api.ExplainCountRequest(expression="set:b")).operands[0].tags == ["set:b"]
    assert client.delete_group(api.DeleteGroupRequest(name="team")).pending_node_ids == []


class ProviderHandler(http.server.BaseHTTPRequestHandler):
    """Answers with one object that is a discovery document, a key set and a token response."""

    def do_GET(self):
        url = f"http://127.0.0.1:{self.server.server_port}"
        document = dict.fromkeys(["issuer", "authorization_endpoint", "token_endpoint", "jwks_uri"], url)
        document.update(keys=[{"kty": "RSA", "n": "AQAB", "e": "AQAB"}], id_token="issued")
        self.rfile.read(int(self.headers.get("content-length", 0)))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())

    do_POST = do_GET


def test_sign_on(client):
    with http.server.HTTPServer(("127.0.0.1", 0), ProviderHandler) as provider:
        threading.Thread(target=provider.serve_forever, daemon=True).start()
        issuer = f"http://127.0.0.1:{provider.server_port}"
        client.set_sign_on(api.SetSignOnRequest(issuer=issuer, client_id="console"))
        assert client.get_sign_on().provider.groups_claim == "groups"
        assert client.get_authorization().authorization_endpoint == issuer
        request = api.RedeemCodeRequest(code="code", code_verifier="verifier", redirect_uri=client.url)
        assert client.redeem_code(request).token == "issued"
        client.delete_sign_on(api.FencedFields())
        provider.shutdown()
    assert client.get_sign_on().provider is None


def test_monitoring(client, id_type):
    assert client.get_cluster().id_type == id_type
    assert [entry.to_dict().get("to_id") for entry in client.list_ranges().ranges] == [str(2**62), None]
    assert client.check_readiness() == {}
    assert "orthant_write_pairs" in client.get_metrics()


def test_backups(client, large_cluster, id_type):
    backup = client.create_backup(api.CreateBackupRequest(name=id_type))
    assert backup.user_count == count_users(client, "ALL")
    verified = client.verify_backup(api.VerifyBackupRequest(name=id_type))
    assert verified.erasures_until is not None
    assert verified.model_copy(update={"erasures_until": None}).to_dict() == backup.to_dict()
    assert backup in client.list_backups(api.CommonFields()).backups
    client.set_backup_schedule(api.SetBackupScheduleRequest())
    assert client.list_backups(api.CommonFields()).schedule is None
    token = large_cluster.restore_backup(api.RestoreBackupRequest(name=id_type, prepare=True)).fencing_token
    request = api.RestoreBackupRequest(name=id_type, fencing_token=token, new_data_set=True)
    restored = large_cluster.restore_backup(request)
    assert restored.user_count == backup.user_count
    assert large_cluster.abandon_restore(api.FencedFields()).outcome == "no_restore"
    assert count_users(large_cluster, "set:b") == 2


def test_node_administration(large_cluster):
    client = large_cluster
    node_ids = {node.node_id for node in client.list_nodes().nodes}
    first_range = client.list_ranges().ranges[0]
    [target] = node_ids - set(first_range.replicas)
    source = max(first_range.replicas)
    client.move_replica(api.MoveReplicaRequest(range_id=first_range.range_id, from_node=source, to_node=target))
    assert target in client.list_ranges().ranges[0].replicas
    client.drain_node(api.DrainNodeRequest(node_id=source))
    assert client.check_safe_to_stop(node_id=source).safe
    client.resume_node(api.ResumeNodeRequest(node_id=source))
    assert {node.state for node in client.list_nodes().nodes} == {"up"}
    client.remove_node(api.RemoveNodeRequest(node_id=source))
    assert {node.node_id for node in client.list_nodes().nodes} == node_ids - {source}
    plan = client.recover_cluster(api.RecoverClusterRequest())
    assert (plan.cluster_id, set(plan.node_ids)) == (None, node_ids - {source})
    assert plan.ranges[-1].to_id is None


def test_the_earlier_tests_cover_every_operation():
    operation_ids = re.findall(r"operationId: (\w+)", (CHECKOUT / "docs" / "openapi.yaml").read_text())
    assert successful_operations == {operation_id.lower() for operation_id in operation_ids}
