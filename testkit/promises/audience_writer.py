"""The only writer of the audiences' tags. Most writes are small, so that repeated counts need no scan."""

import random
from collections import defaultdict
from functools import partial, reduce

from audience_reader import AudienceReader
from audiences import (
    AGE_TAGS,
    ATTRIBUTES,
    DEVICE_TAGS,
    INTEREST_TAGS,
    PLAIN_TAGS,
    SPEND_TAGS,
    VISIT_TAGS,
    Audience,
    draw_band,
    draw_cents,
)
from population import Expression, State, Version
from population_writer import PopulationWriter
from roaring import pack_bits
from transport import send_until_success
from values import format_cents, list_digit_keys, write_values
from writers import Session

# Half of the writes go to these few users, so that edits repeat and undo each other.
HOT_USER_COUNT = 200
# A key of the State that holds the users who were not erased since the backup.
UNERASED = "#unerased"
BACKUP_NAME = "audiences"

Update = dict[str, object]


class AudienceWriter(PopulationWriter):
    def __init__(self, session: Session, audience_reader: AudienceReader) -> None:
        super().__init__(session, audience_reader.population)
        self.audience_reader = audience_reader
        self.indexes = range(len(self.population.user_ids))
        self.hot_indexes = random.sample(self.indexes, HOT_USER_COUNT)
        self.definition: Expression | None = None
        self.backup_state = State()

    def load_tags(self) -> None:
        indexes_by_tag = defaultdict(list)
        device_weights = [1 / (rank + 5) for rank in range(len(DEVICE_TAGS))]
        for tags, weights in ((AGE_TAGS, None), (DEVICE_TAGS, device_weights)):
            for index, tag in enumerate(random.choices(tags, weights, k=len(self.indexes))):
                indexes_by_tag[tag].append(index)
        for tag in VISIT_TAGS + INTEREST_TAGS + SPEND_TAGS:
            share = random.choice((0.005, 0.03, 0.06) if tag in VISIT_TAGS else (0.01, 0.1, 0.2))
            indexes_by_tag[tag] = random.sample(self.indexes, int(share * len(self.indexes)))
        state = State()
        for tag, indexes in indexes_by_tag.items():
            update, state = self.build_update(state, "put" if tag in SPEND_TAGS else "add", tag, indexes)
            send_until_success(self.session.urls[0], "/v1/updates", {"updates": [update]})
        self.population.versions[0].state = state

    def take_backup(self) -> None:
        send_until_success(self.session.urls[0], "/v1/admin/backup", {"name": BACKUP_NAME})
        self.backup_state = state = self.state
        tags = state.tags | {UNERASED: self.population.all_users}
        self.population.versions[-1].state = State(tags, state.known, state.suppressed)

    def compute_restored_state(self) -> State:
        state = self.backup_state.delete_users(~self.state.get_members(UNERASED), suppresses=False)
        return State(state.tags, state.known, self.state.suppressed)

    def write_anything(self) -> None:
        if not self.pending_writes:
            self.pending_writes = [
                *[self.update_tags] * 40,
                *[self.erase_users, self.unsuppress_users] * 2,
                *(partial(self.import_members, mode) for mode in ("add", "replace")),
                self.save_band,
                self.drop_tag,
                self.change_definition,
            ]
            random.shuffle(self.pending_writes)
        self.pending_writes.pop()()
        if not self.session.stop_event.is_set():
            self.check_reports()

    def check_reports(self) -> None:
        reader, draw = self.audience_reader, random.random()
        if draw < 0.3:
            reader.check_aggregate(self.state)
        elif draw < 0.45:
            reader.check_crosstab(self.state)
        elif draw < 0.7:
            reader.check_user(self.state, random.choice(self.hot_indexes))
        elif self.definition:
            reader.check_count(self.state, Audience(self.definition, 31), "count of a definition")

    def read_after_write(self, previous: State) -> None:
        self.audience_reader.read_count("repeated count", random.choice(self.audience_reader.audiences))

    def draw_indexes(self) -> list[int]:
        if random.random() < 0.5:
            return random.sample(self.hot_indexes, random.randint(1, 20))
        return random.sample(self.indexes, random.choices((1, 10, 50, 2000), (20, 20, 10, 1))[0])

    def list_ids(self, indexes: list[int]) -> object:
        return [self.population.user_ids[index] for index in indexes]

    def build_update(self, state: State, op: str, tag: str, indexes: list[int]) -> tuple[Update, State]:
        update: Update = {"op": op, "tag": self.prefix + tag, "user_ids": self.list_ids(indexes)}
        users = pack_bits(indexes)
        if tag in SPEND_TAGS:
            cents_by_index = {index: draw_cents() for index in indexes}
            if op in ("put", "increment"):
                update["values"] = list(map(format_cents, cents_by_index.values()))
            return update, write_values(state, op, tag, cents_by_index)
        if op == "assign":
            family = tag.partition(":")[0] + ":"
            update["prefix"] = self.prefix + family
            previous_tags = [each for each in ATTRIBUTES[family] if state.get_members(each) & users]
            state = reduce(lambda each, other: each.remove_users(other, users), previous_tags, state)
        return update, state.remove_users(tag, users) if op == "remove" else state.add_users(tag, users)

    def update_tags(self) -> None:
        state, updates = self.state, []
        for _ in range(random.randint(1, 5)):
            draw, indexes = random.random(), self.draw_indexes()
            if draw < 0.5:
                op, tags = random.choice(("add", "add", "remove")), VISIT_TAGS + INTEREST_TAGS
            elif draw < 0.8:
                op, tags = "assign", random.choice((AGE_TAGS, DEVICE_TAGS))
            elif draw < 0.9:
                # Too many users with two tags of a family would end its stored column.
                op, tags, indexes = random.choice(("add", "remove")), AGE_TAGS + DEVICE_TAGS, indexes[:3]
            else:
                op, tags = random.choice(("add", "put", "increment", "increment", "remove")), SPEND_TAGS
            update, state = self.build_update(state, op, random.choice(tags), indexes)
            updates.append(update)
            self.session.history.record_coverage(op)
        self.send_json("/v1/updates", {"updates": updates}, Version("update", state, "range"))

    def erase_users(self) -> None:
        indexes, suppresses = self.draw_indexes(), random.random() < 0.3
        version = Version("delete", self.state.delete_users(pack_bits(indexes), suppresses), "range")
        self.send_json("/v1/users/delete", {"user_ids": self.list_ids(indexes), "suppress": suppresses}, version)

    def unsuppress_users(self) -> None:
        indexes = self.draw_indexes()
        version = Version("unsuppress", self.state.unsuppress_users(pack_bits(indexes)), "range")
        self.send_json("/v1/users/unsuppress", {"user_ids": self.list_ids(indexes)}, version)

    def import_members(self, mode: str) -> None:
        tag, users = random.choice(VISIT_TAGS), pack_bits(random.sample(self.indexes, 3000))
        if mode == "add":
            self.import_tag(tag, users, mode, Version("import", self.state.add_users(tag, users), "user"))
        else:
            self.import_tag(tag, users, mode, Version("replace", self.state.replace_tags({tag: users}), "cluster"))

    def save_band(self) -> None:
        tag, band = random.choice(INTEREST_TAGS), draw_band(self.prefix)
        body = {"tag": self.prefix + tag, "expression": band.text, "allow_unknown_tags": True}
        state = self.state.replace_tags({tag: band.evaluate(self.state)})
        self.send_json("/v1/tags/save", body, Version("save", state, "cluster"))

    def drop_tag(self) -> None:
        """A later update creates the tag again."""
        tag = random.choice(random.choice((VISIT_TAGS, PLAIN_TAGS + SPEND_TAGS)))
        state = self.state.drop_tags([tag, *list_digit_keys(tag)])
        self.send_json("/v1/tags/drop", {"tag": self.prefix + tag}, Version("drop by tag", state, "cluster"))

    def change_definition(self) -> None:
        """The text of its counts stays the same."""
        band, name = draw_band(self.prefix), self.prefix + "band"
        body = {"name": name, "expression": band.text, "allow_unknown_tags": True}
        if self.send_json("/v1/definitions", body, Version("define", self.state, "cluster")).status == 200:
            self.definition = Expression(f"@{name}", band.evaluate)
