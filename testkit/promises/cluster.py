"""Local clusters of `orthant server` processes."""

import hashlib
import os
import re
import signal
import ssl
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from proxy import Network
from transport import Credentials, credentials_by_url, send_request, send_until_success, wait_until
from volumes import FileSystem, create_volume, delete_volume, drop_unsynced_writes

HEAP_MIB = 384


@dataclass
class Node:
    node_id: str
    url: str
    volume: Path
    command: list[str]
    process: subprocess.Popen[bytes] | None = None

    @property
    def name(self) -> str:
        """Differs between two processes with one node ID."""
        return self.volume.name

    @property
    def data_directory(self) -> Path:
        return self.volume / "data"

    def get_option(self, option: str) -> str:
        return self.command[self.command.index(option) + 1]

    def set_option(self, option: str, value: str) -> None:
        self.command[self.command.index(option) + 1] = value

    def start_process(self) -> None:
        environment = {**os.environ, "ORTHANT_SERVER_JAVA_OPTS": f"-Xmx{HEAP_MIB}m -XX:ActiveProcessorCount=2"}
        with self.volume.with_suffix(".log").open("ab") as log:
            self.process = subprocess.Popen(self.command, env=environment, stdout=log, stderr=log)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def send_signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def kill_process(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def delete_shared_memory(self) -> None:
        """Frees the node's file in /dev/shm, as a reboot does."""
        digest = hashlib.md5(os.fsencode(self.data_directory.absolute()), usedforsecurity=False).digest()
        for file in Path("/dev/shm").glob(f"orthant-*-{uuid.UUID(bytes=digest, version=3)}-*"):
            file.unlink()


class Cluster:
    def __init__(
        self, program: Path, work_directory: Path, node_count: int, base_port: int, file_system: FileSystem
    ) -> None:
        self.program = program
        self.work_directory = work_directory
        self.file_system = file_system
        # Includes the nodes that have replaced others, and those that were replaced.
        self.created_nodes: list[Node] = []
        self.network = Network()
        seeds = ",".join(f"127.0.0.1:{base_port + 3 * index + 2}" for index in range(3))
        self.nodes = [
            self.create_node(f"n{index + 1}", f"n{index + 1}", base_port + 3 * index, seeds)
            for index in range(node_count)
        ]

    def create_node(self, node_id: str, name: str, http_port: int, seeds: str) -> Node:
        """The node uses three ports from http_port on."""
        node = Node(node_id, f"http://127.0.0.1:{http_port}", self.work_directory / name, [str(self.program), "server"])
        node.command += ["--node-id", node_id, "--data-dir", str(node.data_directory), "--seeds", seeds]
        for offset, option in enumerate(("--http", "--listen", "--advertise")):
            node.command += [option, f"127.0.0.1:{http_port + offset}"]
        self.network.start_proxy(name, http_port + 2, http_port + 1)
        self.created_nodes.append(node)
        return node

    def enable_security(self) -> None:
        directory = self.work_directory / "security"
        subprocess.run([self.program, "certificates", "--dir", directory, "127.0.0.1"], check=True, capture_output=True)
        tls_context = ssl.create_default_context(cafile=directory / "ca.pem")
        for node in self.nodes:
            node.url = node.url.replace("http:", "https:")
            node.command += ["--security-dir", str(directory / "127.0.0.1")]
            credentials_by_url[node.url] = Credentials(tls_context, (directory / "admin-token").read_text().strip())

    def start_nodes(self, id_type: str) -> None:
        for node in self.nodes:
            create_volume(node.volume, self.file_system)
            node.start_process()
        # Release 0.1.0 refuses the field id_type.
        body = {"node_count": len(self.nodes)} | ({} if id_type == "integer" else {"id_type": id_type})
        send_until_success(self.nodes[0].url, "/v1/admin/init", body, 180)
        self.wait_for_recovery()

    def stop_nodes(self) -> None:
        for node in self.created_nodes:
            node.kill_process()
            node.delete_shared_memory()
            delete_volume(node.volume)

    def wait_for_recovery(self) -> None:
        wait_for_recovery([node.url for node in self.nodes])


@dataclass
class ClusterLauncher:
    """Starts clusters on consecutive ports. They share one backup location."""

    program: Path
    work_directory: Path
    next_port: int
    id_type: str
    file_system: FileSystem = None
    # By default a subdirectory of work_directory.
    backup_location: str | None = None

    @contextmanager
    def start_cluster(self, node_count: int, uses_tmpfs: bool = False, is_secure: bool = False) -> Iterator[Cluster]:
        directory = self.work_directory / f"cluster-{self.next_port}"
        directory.mkdir()
        backup_directory = self.work_directory / "backups"
        backup_directory.mkdir(exist_ok=True)
        file_system: FileSystem = "tmpfs" if uses_tmpfs else self.file_system
        cluster = Cluster(self.program, directory, node_count, self.next_port, file_system)
        self.next_port += 3 * node_count
        for node in cluster.nodes:
            node.command += ["--backup-dir", self.backup_location or str(backup_directory)]
        if is_secure:
            cluster.enable_security()
        try:
            cluster.start_nodes(self.id_type)
            yield cluster
        finally:
            cluster.stop_nodes()


def cut_power(nodes: list[Node]) -> None:
    """Only a volume with ext4 loses the writes that were not fsynced."""
    for node in nodes:
        node.send_signal(signal.SIGKILL)
    for node in nodes:
        node.kill_process()
        node.delete_shared_memory()
    drop_unsynced_writes([node.volume for node in nodes])


def wait_for_recovery(urls: list[str]) -> None:
    def is_node_recovered(url: str) -> bool:
        metrics = send_request(url, "/metrics").body.decode()
        has_caught_up = re.search(r"^orthant_replicas_recovering\S* 0(\.0)?$", metrics, re.MULTILINE)
        return bool(has_caught_up) and send_request(url, "/readyz").status == 200

    def are_ranges_replicated() -> bool:
        response = send_request(urls[0], "/v1/ranges")
        ranges = response.parse_json()["ranges"] if response.status == 200 else []
        return bool(ranges) and all(len(entry["in_sync_replicas"]) >= 3 for entry in ranges)

    for url in urls:
        wait_until(partial(is_node_recovered, url), 90, f"{url} to be ready without recovering replicas")
    wait_until(are_ranges_replicated, 90, "three in-sync replicas of every range")
