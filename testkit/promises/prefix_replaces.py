"""Replaces whole prefixes, with the command and with one request, while clients read the sizes of their tags.

Each version gives a tag the same number of new users in three ranges, or omits it. No mixture of versions has the size
of a whole one.
"""

import os
import random
import subprocess
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlencode

from cluster import Cluster
from history import CELLS
from writers import Session

PREFIX_CELLS = CELLS[2], CELLS[9], CELLS[16]
USERS_PER_CELL = (3, 4, 7)
OMISSION_INTERVAL = 10
# The command switches up to 2,000 tags together.
COMMAND_TAG_COUNT = 4500
REQUEST_TAG_COUNT = 50
COMMAND_TIMEOUT_SECONDS = 180


def count_users_per_cell(tag_index: int, version: int) -> int:
    is_omitted = version == 0 or (tag_index + version) % OMISSION_INTERVAL == 0
    return 0 if is_omitted else USERS_PER_CELL[version % len(USERS_PER_CELL)]


class PrefixClient:
    """Sends one request per version, which switches all tags together."""

    kind = "prefix by request"
    tag_count = REQUEST_TAG_COUNT
    is_atomic = True

    def __init__(self, session: Session) -> None:
        self.session = session
        self.prefix = self.kind.replace(" ", "-") + ":"
        self.sent_version = 0
        self.acknowledged_version = 0
        self.attempt_count = 0

    def write_version(self) -> None:
        """After a failure, the next call repeats the version."""
        self.sent_version = version = self.acknowledged_version + 1
        rows = [
            f"{cell + 1000 + version % 1000 * 8 + offset},{self.prefix}{index}\n"
            for index in range(self.tag_count)
            for cell in PREFIX_CELLS
            for offset in range(count_users_per_cell(index, version))
        ]
        self.attempt_count += 1
        if self.send_table(("user_id,tag\n" + "".join(rows)).encode()):
            self.acknowledged_version = version
            self.session.history.record_coverage(f"replace of a {self.kind}")

    def send_table(self, table: bytes) -> bool:
        parameters = {"format": "csv", "mode": "replace", "prefix": self.prefix, "allow_shrink": "true"}
        parameters |= {"producer_id": self.prefix, "sequence": str(self.attempt_count)}
        parameters["timeout_ms"] = str(random.choice((10, 3000, 3000)))
        response = self.session.send_to_any_node(f"/v1/import?{urlencode(parameters)}", table)
        return self.session.history.record_response(self.kind, response)

    def read_sizes(self) -> None:
        first_version = self.acknowledged_version
        body = {"expression": "ALL", "prefix": self.prefix, "timeout_ms": 3000}
        response = self.session.send_to_any_node("/v1/breakdown", body)
        versions = range(first_version, self.sent_version + 1)
        if not self.session.history.record_response(f"breakdown of a {self.kind}", response):
            return
        sizes = {entry["tag"]: entry["count"] for entry in response.parse_json()["tags"]}
        # The tags that differ from each version.
        differences = [
            {
                (index, size)
                for index in range(self.tag_count)
                if (size := sizes.get(f"{self.prefix}{index}", 0))
                != len(PREFIX_CELLS) * count_users_per_cell(index, version)
            }
            for version in versions
        ]
        wrong_tags = min(differences, key=len) if self.is_atomic else set.intersection(*differences)
        description = f"indexes and sizes of the tags that are wrong for the versions {versions}"
        self.session.history.record_comparison(self.kind, description, response, sorted(wrong_tags), [])
        if not wrong_tags and all(differences):
            self.session.history.record_coverage("read between two parts")


class PrefixCommandClient(PrefixClient):
    """Runs `orthant import --replace-prefix`, and kills every second run."""

    kind = "prefix by command"
    tag_count = COMMAND_TAG_COUNT
    is_atomic = False

    def __init__(self, session: Session, cluster: Cluster) -> None:
        super().__init__(session)
        self.program = cluster.program
        self.directory: Path = cluster.work_directory

    def send_table(self, table: bytes) -> bool:
        file = self.directory / "prefix.csv"
        if not file.exists() or file.read_bytes() != table:
            file.write_bytes(table)
        command = [str(self.program), "import", str(file), "--replace-prefix", self.prefix, "--allow-shrink"]
        environment = os.environ | {
            "ORTHANT_URL": ",".join(self.session.urls),
            "ORTHANT_CA_FILE": str(self.directory / "security" / "ca.pem"),
            "ORTHANT_TOKEN_FILE": str(self.directory / "security" / "admin-token"),
            "ORTHANT_JAVA_OPTS": "-Xmx256m -XX:TieredStopAtLevel=1",
            "XDG_CACHE_HOME": str(self.directory / "cache"),
        }
        timeout_seconds = random.uniform(1, 6) if self.attempt_count % 2 == 0 else COMMAND_TIMEOUT_SECONDS
        with (self.directory / "import.log").open("ab") as log, suppress(subprocess.TimeoutExpired):
            result = subprocess.run(
                command, env=environment, stdout=log, stderr=log, timeout=timeout_seconds, check=False
            )
            self.session.history.record_coverage(f"import with exit code {result.returncode}")
            return result.returncode == 0
        self.session.history.record_coverage("killed import")
        return False
