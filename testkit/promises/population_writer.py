"""The only writer of a population. It sends every kind of write, one at a time, and records the state after each."""

import random
import struct
from collections.abc import Callable
from functools import partial
from itertools import count
from urllib.parse import urlencode

from history import list_failed_ranges
from population import TAG_PREFIXES, TAGS, TIER_TAGS, Attempt, Population, State, Version, unite_masks
from population_expressions import draw_expression
from population_reader import PopulationReader
from roaring import encode_roaring64, group_ids
from transport import Response
from user_ids import UserId
from writers import TIMEOUTS_MS, Session


def encode_bundle(tag: str, user_ids: list[UserId]) -> bytes:
    def encode_name(name: UserId) -> bytes:
        return struct.pack("<H", len(str(name).encode())) + str(name).encode()

    has_table = isinstance(user_ids[0], str)
    table = struct.pack("<HI", 0xFFFF, len(user_ids)) + b"".join(map(encode_name, user_ids)) if has_table else b""
    bitmap = encode_roaring64(group_ids(range(len(user_ids)) if has_table else map(int, user_ids)))
    return b"ORB1" + table + encode_name(tag) + struct.pack("<I", len(bitmap)) + bitmap + b"\0\0"


def encode_csv(header: str, rows: list[tuple[object, ...]]) -> bytes:
    return "\n".join([header, *(",".join(f'"{value}"' for value in row) for row in rows)]).encode()


class PopulationWriter:
    def __init__(self, session: Session, population: Population) -> None:
        self.session = session
        self.population = population
        self.prefix = population.prefix
        self.reader = PopulationReader(session, population)
        self.sequences = count(1)
        self.pending_writes: list[Callable[[], None]] = []

    @property
    def state(self) -> State:
        return self.population.versions[-1].state

    def write_anything(self) -> None:
        """Works through a shuffled list of all kinds of write, so that even a short run has each of them."""
        if not self.pending_writes:
            self.pending_writes = [
                *[self.update_tags] * 12,
                *[self.import_users] * 4,
                *[self.save_tag, self.unsuppress_users, self.replace_tag] * 2,
                *(partial(self.delete_users, suppresses) for suppresses in (False, True)),
                *(partial(self.drop_tags, form) for form in ("tag", "tags", "prefix")),
                self.import_everyone,
                self.replace_column,
            ]
            random.shuffle(self.pending_writes)
        self.pending_writes.pop()()

    def update_tags(self) -> None:
        state = self.state
        updates = []
        for op in random.choices(("add", "remove", "delete"), (6, 2, 1), k=random.randint(1, 5)):
            tag, users = random.choice(TAGS), self.population.draw_users(0.3 if op == "add" else 0.1)
            update: dict[str, object] = {"op": op, "user_ids": self.population.list_ids(users)}
            if op == "delete":
                update["suppress"] = suppresses = random.random() < 0.3
                state = state.delete_users(users, suppresses)
            else:
                update["tag"] = self.prefix + tag
                state = state.add_users(tag, users) if op == "add" else state.remove_users(tag, users)
            updates.append(update)
        self.send_json("/v1/updates", {"updates": updates}, Version("update", state, "range"))

    def delete_users(self, suppresses: bool) -> None:
        # Deleting most users makes a range renumber its rows.
        users = self.population.draw_users(0.9)
        description = "suppress" if suppresses else "delete"
        version = Version(description, self.state.delete_users(users, suppresses), "range")
        self.send_json(
            "/v1/users/delete", {"user_ids": self.population.list_ids(users), "suppress": suppresses}, version
        )

    def unsuppress_users(self) -> None:
        users = self.population.draw_users(0.1) | self.state.suppressed & random.getrandbits(
            len(self.population.user_ids)
        )
        version = Version("unsuppress", self.state.unsuppress_users(users), "range")
        self.send_json("/v1/users/unsuppress", {"user_ids": self.population.list_ids(users)}, version)

    def import_users(self) -> None:
        tag, users = random.choice(TAGS), self.population.draw_users()
        self.import_tag(tag, users, "add", Version("import", self.state.add_users(tag, users), "user"))

    def import_everyone(self) -> None:
        users = self.population.all_users
        self.import_tag("base", users, "add", Version("import", self.state.add_users("base", users), "user"))

    def replace_tag(self) -> None:
        tag, users = random.choice(TAGS), self.population.draw_users()
        self.import_tag(tag, users, "replace", Version("replace", self.state.replace_tags({tag: users}), "cluster"))

    def import_tag(self, tag: str, users: int, mode: str, version: Version) -> None:
        user_ids = self.population.list_ids(users)
        encoders: dict[str, Callable[[], bytes]] = {
            "csv": lambda: encode_csv("user_id", [(user_id,) for user_id in user_ids]),
            "ids": lambda: "".join(f"{user_id}\n" for user_id in user_ids).encode(),
        }
        # A list is refused if each of its first lines could be a CSV row (docs/user-ids.md).
        if set(",;") & set(str(user_ids[0])):
            del encoders["ids"]
        if self.session.id_type == "integer":
            encoders["roaring64"] = lambda: encode_roaring64(group_ids(map(int, user_ids)))
        if mode == "add":
            encoders["bundle"] = lambda: encode_bundle(self.prefix + tag, user_ids)
        name = random.choice(list(encoders))
        target = {} if name == "bundle" else {"tag": self.prefix + tag}
        self.send_import({"format": name, "mode": mode, "allow_shrink": "true", **target}, encoders[name](), version)

    def replace_column(self) -> None:
        """Replaces all tags of a column at once, and empties the one whose value the table lacks."""
        members_by_tag = dict.fromkeys(TIER_TAGS, 0)
        for tag in random.sample(TIER_TAGS, 2):
            members_by_tag[tag] = self.population.draw_users() & ~unite_masks(members_by_tag.values())
        column = self.prefix + "tier"
        rows: list[tuple[object, ...]] = [
            (user_id, tag.removeprefix("tier:"))
            for tag, members in members_by_tag.items()
            for user_id in self.population.list_ids(members)
        ]
        parameters = {"format": "csv", "mode": "replace", "id_column": "uid", "tag_columns": column}
        parameters["allow_shrink"] = "true"
        version = Version("replace a column", self.state.replace_tags(members_by_tag), "cluster")
        self.send_import(parameters, encode_csv(f"uid,{column}", rows), version)

    def save_tag(self) -> None:
        """The expression may read the target, so a retry that applied twice would show."""
        tag, expression = random.choice(TAGS), draw_expression(self.population)
        members = expression.evaluate(self.state)
        body = {"tag": self.prefix + tag, "expression": expression.text, "allow_unknown_tags": True}
        response = self.send_json(
            "/v1/tags/save", body, Version("save", self.state.replace_tags({tag: members}), "cluster")
        )
        if response.status == 200:
            actual = response.parse_json()["count"]
            self.session.history.record_comparison("write results", str(body), response, actual, members.bit_count())

    def drop_tags(self, form: str) -> None:
        prefix = random.choice(TAG_PREFIXES)
        tags = random.sample(TAGS, 1 if form == "tag" else 3)
        if form == "prefix":
            tags = [tag for tag in TAGS if tag.startswith(prefix)]
        names = [self.prefix + tag for tag in tags]
        body: dict[str, object] = {form: {"tag": names[0], "tags": names, "prefix": self.prefix + prefix}[form]}
        dropped = [self.state.tags[tag] for tag in tags if tag in self.state.tags]
        version = Version(f"drop by {form}", self.state.drop_tags(tags), "cluster")
        response = self.send_json("/v1/tags/drop", body, version)
        if response.status == 200 and len(version.attempts) == 1:
            actual = response.parse_json()["dropped_count"]
            expected = min(max(actual, sum(map(bool, dropped))), len(dropped))
            self.session.history.record_comparison("write results", str(body), response, actual, expected)

    def send_json(self, path: str, body: dict[str, object], version: Version) -> Response:
        body = {**body, "producer_id": self.prefix, "sequence": next(self.sequences)}
        return self.send_write(version, lambda options: self.session.send_to_any_node(path, body | options))

    def send_import(self, parameters: dict[str, str], body: bytes, version: Version) -> None:
        def send_attempt(options: dict[str, object]) -> Response:
            producer = {"producer_id": self.prefix + "import", "sequence": next(self.sequences)}
            return self.session.send_to_any_node("/v1/import?" + urlencode({**parameters, **producer, **options}), body)

        self.send_write(version, send_attempt)

    def send_write(self, version: Version, send_attempt: Callable[[dict[str, object]], Response]) -> Response:
        """Retries while an outcome is unknown. A write that some ranges rejected may stay partial for good."""
        previous = self.state
        self.population.versions.append(version)
        durable_users = unknown_users = 0
        while True:
            response = send_attempt({"timeout_ms": random.choice(TIMEOUTS_MS)})
            attempt = self.classify_attempt(response)
            version.attempts.append(attempt)
            durable_users |= attempt.durable_users
            unknown_users |= attempt.unknown_users
            self.read_after_write(previous)
            if self.session.history.record_response(version.description, response):
                self.session.history.record_coverage(version.description)
                return response
            if not unknown_users and random.random() < 0.5:
                version.state = previous.copy_users(version.state, durable_users)
                return response
            if self.session.stop_event.wait(0.05):
                return response

    def read_after_write(self, previous: State) -> None:
        """A read directly after the response is the most likely one to contradict it."""
        changed_tags = [tag for tag in TAGS if previous.get_members(tag) != self.state.get_members(tag)]
        self.reader.read_tag(random.choice(self.session.urls), random.choice(changed_tags or TAGS))

    def classify_attempt(self, response: Response) -> Attempt:
        failed_users = unknown_users = 0
        for from_id, to_id, outcome in list_failed_ranges(response):
            users = self.population.select_interval(from_id, to_id)
            failed_users |= users
            unknown_users |= users if outcome == "unknown" else 0
        return Attempt(response.start_time, response.end_time, self.population.all_users & ~failed_users, unknown_users)
