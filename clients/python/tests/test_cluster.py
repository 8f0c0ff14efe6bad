"""Runs the client against three node processes with TLS and tokens."""

import gzip
import hashlib
import json
import multiprocessing
import os
import random
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import pandas
import pytest

import orthant
from orthant import ALL, Client, Update, any_of, at_least, prefix, tag

LAUNCHER = Path(__file__).parents[3] / "bin" / "orthant"
NODE_COUNT = 3
ID_LIMIT = 1 << 18
MEMBERS = {name: set(random.Random(name).sample(range(ID_LIMIT), 120_000)) for name in ("set:a", "set:b", "set:c")}
MEMBERS["set:a"] |= {2**53 + 1, 2**63 - 1}
A, B, C = MEMBERS.values()
a, b, c = map(tag, MEMBERS)


@dataclass(frozen=True)
class Cluster:
    urls: list[str]
    process_ids: list[int]
    ca_file: Path
    token_file: Path

    def connect(self, urls: list[str] | None = None) -> Client:
        return Client(urls or self.urls, token=self.token_file.read_text(), ca_file=self.ca_file, timeout=30)


def find_free_ports(port_count: int) -> int:
    while True:
        first_port = random.randrange(20_000, 32_000)
        try:
            with ExitStack() as sockets:
                for port in range(first_port, first_port + port_count):
                    sockets.enter_context(socket.create_server(("127.0.0.1", port)))
        except OSError:
            continue
        return first_port


def run_command(*arguments: object) -> None:
    subprocess.run([LAUNCHER, *map(str, arguments)], check=True)


def test_definitions_and_relative_dates(client: Client) -> None:
    first, second = sorted(A)[:2]
    client.add_users("page views:2027-01-08", [first])
    client.add_users("page views:2027-01-09", [second])
    with pytest.warns(orthant.UnknownTagsWarning), pytest.warns(orthant.MissingDaysWarning):
        client.put_definition(
            "recent visitors",
            any_of(orthant.last_days("page views:", 2, days_ago=10_000)),
            description="two days",
            allow_unknown_tags=True,
        )
    recent = orthant.definition("recent visitors")
    today = date.fromordinal(date(2027, 1, 9).toordinal() + 10_000)

    assert client.count(recent & a, today=today) == 2
    assert list(client.iterate_users(recent, today=datetime(today.year, today.month, today.day, 23))) == [first, second]
    with pytest.warns(orthant.MissingDaysWarning) as caught:
        assert client.count(any_of(orthant.last_days("page views:", 2)), today="2027-01-10") == 1
    assert str(caught[0].message).endswith("['page views:2027-01-10']")
    assert client.list_definitions("recent")["recent visitors"].description == "two days"
    with pytest.raises(orthant.ConflictError):
        client.put_definition("recent visitors", a, if_absent=True)
    client.set_time_zone("Asia/Tokyo")
    assert client.get_time_zone() == "Asia/Tokyo"
    client.delete_definition("recent visitors")
    client.drop_prefix("page views:")
    assert client.list_definitions() == {}


def test_string_ids(tmp_path: Path) -> None:
    port = find_free_ports(2)
    location = ["--data-dir", tmp_path / "cluster"]
    run_command("cluster", "start", "--id-type", "string", "--nodes", 1, "--base-port", port, "--heap=256m", *location)
    try:
        with Client(f"http://127.0.0.1:{port}") as client:
            assert client.get_id_type() == "string"
            client.add_users("a", ["007", 7, -42, "größe", "a\u2028b", "removed", "deleted"])
            client.remove_users("a", ["removed"])
            assert client.find_unknown_users(["deleted", "Deleted", 8]) in (["Deleted", "8"], ["8", "Deleted"])
            assert client.delete_users(["deleted", "Deleted"]) == orthant.Deletions(deleted_count=1, unknown_count=1)
            with pytest.raises(TypeError, match="must be a list"):
                client.delete_users("007")
            # The documented position: the first 8 bytes of SHA-256 without the top bit.
            expected = sorted(
                ["007", "7", "-42", "größe", "a\u2028b"],
                key=lambda text: int(hashlib.sha256(text.encode()).hexdigest()[:16], 16) % 2**63,
            )
            assert client.list_users("a").user_ids == expected
            client.export_users("a", tmp_path / "a.txt")
            client.import_file(tmp_path / "a.txt", tag="copy", format="ids")
            assert list(client.iterate_users("copy")) == expected

            (tmp_path / "mixed.txt").write_text("".join(f"user_{index}\n" for index in range(20)) + "admin\n")
            with pytest.raises(orthant.OrthantError, match="line 21"):
                client.import_file(tmp_path / "mixed.txt", tag="mixed")
            client.import_file(tmp_path / "mixed.txt", tag="mixed", allow_mixed_ids=True)
            assert client.count("mixed") == 21
    finally:
        run_command("cluster", "stop", *location)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cluster")
    base_port = find_free_ports(2 * NODE_COUNT)
    run_command(
        "cluster",
        "start",
        "--nodes",
        NODE_COUNT,
        "--data-dir",
        directory,
        "--base-port",
        base_port,
        "--heap",
        "512m",
        "--secure",
    )
    try:
        nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
        cluster = Cluster(
            [node["http_url"] for node in nodes],
            [node["pid"] for node in nodes],
            directory / "security" / "ca.pem",
            directory / "security" / "admin-token",
        )
        run_command(
            "split",
            ID_LIMIT // 2,
            "--url",
            cluster.urls[0],
            "--ca-file",
            cluster.ca_file,
            "--token-file",
            cluster.token_file,
        )
        with cluster.connect() as client:
            for name, user_ids in MEMBERS.items():
                assert client.add_users(name, user_ids) == len(user_ids)
        yield cluster
    finally:
        run_command("cluster", "stop", "--data-dir", directory)


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with cluster.connect() as connected:
        yield connected


def test_counts_equal_python_sets(client: Client) -> None:
    expressions = [(a & b) - c, a - (b - c), (a | b) ^ c, any_of(prefix("set:")), at_least(3, a, b, c)]
    expected = [len(users) for users in ((A & B) - C, A - (B - C), (A | B) ^ C, A | B | C, A & B & C)]
    assert [client.count(expression) for expression in expressions] == expected
    assert client.count_all(expressions) == expected
    assert client.count('"set:a"', from_id=10, to_id=5000) == len(A & set(range(10, 5000)))


def test_breakdown_and_overlap_become_data_frames(client: Client) -> None:
    frame = client.get_breakdown(a, prefix="set:").to_frame()
    assert frame["count"].to_dict() == {name: len(A & users) for name, users in MEMBERS.items()}
    assert frame["share"].iloc[0] == 1
    assert client.get_overlap([a, b]).to_frame().to_numpy().tolist() == [[len(A), len(A & B)], [len(A & B), len(B)]]
    assert client.list_tags("set:") == {name: len(users) for name, users in MEMBERS.items()}


def test_pages_and_exports_users(client: Client, tmp_path: Path) -> None:
    expected = sorted(A - B)
    page = client.list_users(a - b, limit=10)
    assert page.user_ids == expected[:10]
    assert page.next_id is not None
    assert client.list_users(a - b, limit=1, from_id=page.next_id).user_ids == [expected[10]]
    assert list(client.iterate_users(a - b)) == expected
    client.export_users(a - b, tmp_path / "users.txt")
    assert list(map(int, (tmp_path / "users.txt").read_text().split())) == expected
    with pytest.raises(orthant.UnknownTagError):
        client.export_users("missing", tmp_path / "failed.txt")
    assert [path.name for path in tmp_path.iterdir()] == ["users.txt"]


def test_export_never_mixes_two_saves(client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    client.save_tag("saved", a)
    pending_sources = [c, b]
    send_query = client._query

    def save_after_plan(*arguments: Any, **fields: Any) -> Any:
        plan = send_query(*arguments, **fields)
        if pending_sources:
            client.save_tag("saved", pending_sources.pop())
        return plan

    with monkeypatch.context() as patch:
        patch.setattr(client, "_query", save_after_plan)
        assert list(client.iterate_users("saved")) == sorted(C)
        pending_sources = [c, b]
        client.export_users("saved", tmp_path / "users.txt")
    assert list(map(int, (tmp_path / "users.txt").read_text().split())) == sorted(C)

    with monkeypatch.context() as patch:
        patch.setattr(client, "_query", save_after_plan)
        pending_sources = [a] * 100
        assert list(client.iterate_users("saved")) == sorted(A)
        client.export_users("saved", tmp_path / "users.txt")
    assert list(map(int, (tmp_path / "users.txt").read_text().split())) == sorted(A)
    assert client.drop_tags(["saved", "absent"]) == 1
    assert client.drop_prefix("saved") == 0


def test_puts_increments_and_assigns(client: Client) -> None:
    user_ids = pandas.Series(sorted(A)[:60_000])
    assert client.put_values("score", user_ids, user_ids / 100) == 60_000
    first, second = user_ids[:2]
    client.increment_values("score", [first, first], [Decimal("1e11"), "0.01"])
    client.assign_users("tier:", "tier:a", [first, second])
    client.assign_users("tier:", "tier:b", [first])
    client.assign_users("tier:", None, [second])

    assert client.count(orthant.value("score") >= user_ids.iloc[-1] / 100) == 2
    assert client.list_users(orthant.sum_of(prefix("tier:")) == 1).user_ids == [first]
    with pytest.raises(orthant.IncrementOverflowError) as raised:
        client.increment_values("score", [first, second], [9e11, 9e11])
    assert raised.value.overflows == [orthant.Overflow("score", str(first), Decimal(900_000_000_000))]
    with pytest.raises(orthant.InvalidRequestError, match="30000000000000004"):
        client.put_values("score", [first], [0.1 + 0.2])


def test_reports(client: Client) -> None:
    first, second = sorted(A)[:2]
    client.put_values("report:x", [first, second], ["1.5", -4])
    audience = orthant.tag("report:x")

    aggregate = client.get_aggregate(audience, orthant.value("report:x"), bounds=[0])
    assert aggregate == orthant.Aggregate(2, Decimal("-2.5"), Decimal(-4), Decimal("1.5"), Decimal("-1.25"), [1, 1])
    signs = {"gain": "report:x > 0", "loss": "report:x < 0"}
    crosstab = client.get_crosstab(audience, [prefix("report:"), signs], value="report:x")
    assert crosstab.to_frame().to_dict("index")["report:x", "loss"] == {"count": 1, "sum": Decimal(-4)}
    assert client.get_crosstab(audience, ["report:*", "report:x > 0"]).counts == {("report:x", "report:x > 0"): 1}
    breakdown = client.get_breakdown("report:x > 0", prefix="report:", base="report:x", sort="index", min_count=1)
    assert breakdown.to_frame().to_dict("index") == {
        "report:x": {"count": 1, "share": 1, "base_count": 2, "index": 100}
    }
    user = client.look_up_user(first, prefix="report:", explain="NOT report:x > 0")
    assert user == orthant.User(True, False, {"report:x": Decimal("1.5")}, False, {"report:x > 0": True})


def test_sets_and_deletes_a_retention_rule(client: Client) -> None:
    client.set_retention("visited:", 7_776_000)
    assert client.list_retention_rules() == {"visited:": 7_776_000}
    client.set_retention("visited:", None)
    assert client.list_retention_rules() == {}


def test_writes_tags_with_any_name(client: Client, tmp_path: Path) -> None:
    name = 'say "\\" OR \u201cx\u201d & y+z'
    first_id = 1 << 40
    (tmp_path / "ids.gz").write_bytes(gzip.compress(f"{first_id}\n{first_id + 1}\n".encode()))
    assert client.import_file(tmp_path / "ids.gz", tag=name) == 2
    client.apply_updates([Update("add", name, [first_id + 2, first_id + 3]), Update("remove", name, [first_id + 3])])
    client.remove_users(name, [first_id])
    assert client.save_tag("copy", tag(name)) == 2
    client.delete_users([first_id + 1], suppress=True)
    client.add_users("copy", [first_id + 1])
    assert client.unsuppress_users([first_id + 1, first_id + 2]) == orthant.Unsuppressions(1, 1)
    assert client.list_users(ALL & tag("copy")).user_ids == [first_id + 2]
    client.add_users("copy", [first_id + 1])
    assert client.count("copy") == 2
    client.apply_updates([Update("delete", None, [first_id + 1], suppress=True), Update("add", "copy", [first_id + 1])])
    assert client.count("copy") == 1
    client.drop_tag("copy")
    with pytest.warns(orthant.UnknownTagsWarning, match="copy"):
        assert client.count("copy", allow_unknown_tags=True) == 0
    with pytest.warns(orthant.UnknownTagsWarning, match="copy"):
        assert client.save_tag("empty-copy", "copy", allow_unknown_tags=True) == 0
    client.drop_tag("empty-copy")


def test_import_names_ignored_columns_and_refuses_an_empty_replace(client: Client, tmp_path: Path) -> None:
    (tmp_path / "rows.csv").write_text(f"user_id,E-mail\n{1 << 40},x\n")
    (tmp_path / "empty.csv").write_text("user_id\n")
    with pytest.warns(orthant.IgnoredColumnsWarning, match="E-mail"):
        assert client.import_file(tmp_path / "rows.csv", tag="optout") == 1
    with pytest.raises(orthant.InvalidRequestError, match="allow_empty"):
        client.import_file(tmp_path / "empty.csv", tag="optout", replace=True)
    assert client.count("optout") == 1
    client.import_file(tmp_path / "empty.csv", tag="optout", replace=True, allow_empty=True)
    assert client.count("optout") == 0


def test_imports_a_table_of_user_attributes(client: orthant.Client, tmp_path: Path) -> None:
    (tmp_path / "users.csv").write_text("uid,plan,region\n1,gold,north\n2,gold,\n")
    assert client.import_file(tmp_path / "users.csv", id_column="uid", tag_columns=["plan", "region"]) == 3
    assert client.count("plan:gold AND NOT region:north") == 1


def test_imports_profiles_and_events(client: orthant.Client, tmp_path: Path) -> None:
    path = tmp_path / "rows.csv"
    path.write_text("user_id,tier,paid\n1,a,1.5\n1,b,2\n")
    client.import_file(path, tag_columns="tier", value_columns=["paid"], upsert=True)
    for increment_id in ["first", "first", "second"]:
        client.import_file(path, tag_template="paid:{tier}", sum_column="paid", increment_id=increment_id)
    assert client.count("SUM(tier:*) == 1 AND tier:b AND paid == 2 AND SUM(paid:*) == 7") == 1


def test_repeated_import_fences_the_failed_attempt(
    client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "ids").write_text("1\n")
    (tmp_path / "other").write_text("2\n")
    delayed_requests = []

    def delay_request(request: object) -> None:
        delayed_requests.append(request)
        raise orthant.TransportError("the connection broke")

    monkeypatch.setattr(client, "_send", delay_request)
    with pytest.raises(orthant.TransportError):
        client.import_file(tmp_path / "ids", tag="fenced")
    monkeypatch.undo()
    client.import_file(tmp_path / "other", tag="fenced")
    client.import_file(tmp_path / "ids", tag="fenced")
    client.remove_users("fenced", [1])
    with pytest.raises(orthant.ConflictError):
        client._send(delayed_requests[0])  # type: ignore[arg-type]
    assert client.list_users("fenced").user_ids == [2]


def test_reports_the_match_rate_of_a_token_for_known_users(cluster: Cluster, client: Client) -> None:
    known_count = client.count(ALL)
    token = client.create_token("bob", "write", tag_prefix="bob/")
    with Client(cluster.urls, token=token, ca_file=cluster.ca_file) as bob:
        with pytest.warns(orthant.UnknownUsersWarning, match="skipped 60000 .* applied 120000.* 66.7%") as records:
            bob.add_users("bob/list", [*B, *range(1 << 50, (1 << 50) + 60_000)])
        assert len(records) == 1
        assert bob.count_all(["bob/list", ALL]) == [len(B), known_count]
    token = client.create_token("etl", "write", tag_prefix="bob/", allow_new_users=True)
    with Client(cluster.urls, token=token, ca_file=cluster.ca_file) as etl:
        etl.add_users("bob/list", [1 << 50])
    assert client.delete_users([1 << 50]).deleted_count == 1
    client.drop_tag("bob/list")


def test_replace_needs_allow_shrink_to_keep_less_than_half(client: Client, tmp_path: Path) -> None:
    user_ids = sorted(B)[:3]
    client.add_users("shrinking", user_ids)
    (tmp_path / "ids.txt").write_text(f"{user_ids[0]}\n")
    with pytest.raises(orthant.InvalidRequestError, match="from 3 to 1"):
        client.import_file(tmp_path / "ids.txt", tag="shrinking", replace=True)
    client.import_file(tmp_path / "ids.txt", tag="shrinking", replace=True, allow_shrink=True)
    assert client.count("shrinking") == 1
    client.drop_tag("shrinking")


def test_replace_prefix_makes_a_file_its_whole_content(client: Client, tmp_path: Path) -> None:
    first, second = sorted(B)[:2]
    client.add_users("nightly:old", [first])
    (tmp_path / "pairs.csv").write_text(f"user_id,tag\n{first},nightly:new\n{second},nightly:new\n")
    assert client.import_file(tmp_path / "pairs.csv", replace_prefix="nightly:") == 2
    assert [client.count("nightly:old"), client.count("nightly:new")] == [0, 2]
    client.drop_tag("nightly:old")
    client.drop_tag("nightly:new")


def test_withholds_numbers_below_the_minimum_audience_size(cluster: Cluster, client: Client) -> None:
    connection = ["--url", cluster.urls[0], "--ca-file", cluster.ca_file, "--token-file", cluster.token_file]
    run_command("group", "set", "limited", "--role", "count", "--min-audience-size", 10, *connection)
    token = client.create_token("member", groups=["limited"], expires_in_seconds=600)
    withheld = orthant.FewerThan(10)
    with Client(cluster.urls, token=token, ca_file=cluster.ca_file, timeout=30) as member:
        with pytest.raises(orthant.SmallAudienceError, match="fewer than 10"):
            member.count("NOT ALL")
        assert member.count_all(["NOT ALL", b]) == [withheld, len(B)]
        assert member.get_aggregate("NOT ALL", "set:b") == orthant.Aggregate(withheld, withheld, None, None, None, None)
        breakdown = member.get_breakdown("NOT set:b", tags=["set:b"], base=ALL)
        assert breakdown.tags == {"set:b": withheld}
        assert breakdown.to_frame()["count"].isna().all()
        table = member.get_crosstab(ALL, ["set:b; NOT ALL", "ALL"], value="set:b")
        assert table.sums == {("set:b", "ALL"): len(B), ("NOT ALL", "ALL"): withheld}
        assert table.to_frame()["count"].isna().tolist() == [False, True]
        assert member.get_overlap([b, "NOT set:b"]).counts[0] == [len(B), withheld]


def test_creates_and_revokes_a_token(cluster: Cluster, client: Client) -> None:
    limited_token = client.create_token("ana", "write", tag_prefix="ana/")
    with (
        Client(cluster.urls, token=limited_token, ca_file=cluster.ca_file) as ana,
        pytest.raises(orthant.ForbiddenError, match="ana/"),
    ):
        ana.drop_tag("a")
    with Client(cluster.urls, token=client.create_token("analyst", "count"), ca_file=cluster.ca_file) as analyst:
        assert analyst.count(b) == len(B)
        assert client.revoke_token("analyst") == []
        with pytest.raises(orthant.UnauthenticatedError):
            analyst.count(b)


def test_raises_typed_errors(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    with pytest.raises(orthant.InvalidExpressionError):
        client.count("a AND")
    with pytest.raises(TypeError):
        client.add_users("floats", [1.0])  # type: ignore[list-item]
    (tmp_path / "bad.csv").write_text("user_id,tag\n1.2E+15,a\n" + "1,a\n" * 3_000_000)
    with pytest.raises(orthant.InvalidRequestError, match="line 2"):
        client.import_file(tmp_path / "bad.csv")
    with pytest.raises(orthant.UnauthenticatedError):
        Client(cluster.urls, token="wrong", ca_file=cluster.ca_file).count(ALL)
    with pytest.raises(orthant.TransportError, match="CERTIFICATE_VERIFY_FAILED"):
        Client(cluster.urls).count(ALL)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_processes_do_not_share_a_producer(client: Client) -> None:
    client.add_users("forked", [0])
    for user_id in (1, 2):
        process = multiprocessing.get_context("fork").Process(target=client.add_users, args=("forked", [user_id]))
        process.start()
        process.join()
    assert client.count("forked") == 3


def test_continues_while_its_own_node_is_paused(cluster: Cluster) -> None:
    with cluster.connect(cluster.urls[:1]) as client:
        for _ in range(20):  # Gives node discovery time.
            assert client.count(b) == len(B)
        os.kill(cluster.process_ids[0], signal.SIGSTOP)
        try:
            assert client.count(b) == len(B)
            assert client.add_users("during pause", [1, ID_LIMIT - 1]) == 2
            assert list(client.iterate_users(tag("during pause"))) == [1, ID_LIMIT - 1]
            assert client.save_tag("during pause", tag("during pause") ^ b) == len(B ^ {1, ID_LIMIT - 1})
        finally:
            os.kill(cluster.process_ids[0], signal.SIGCONT)
