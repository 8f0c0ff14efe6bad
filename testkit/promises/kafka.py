"""A real Kafka broker with one topic, and processes of `orthant ingest kafka`."""

import json
import os
import subprocess
import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

# Also the name of the consumer group.
TOPIC = "updates"
SEQUENCE_PARTITIONS = range(4)
LOAD_PARTITIONS = range(4, 8)
ERASURE_PARTITION = 8
PARTITION_COUNT = 9
CHECKOUT = Path(__file__).resolve().parents[2]
BROKER_PROPERTIES = """
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:{controller_port}
listeners=PLAINTEXT://{address},CONTROLLER://127.0.0.1:{controller_port}
controller.listener.names=CONTROLLER
log.dirs={directory}
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
group.initial.rebalance.delay.ms=0
"""
# A paused or killed consumer loses its partitions after this time.
SESSION_TIMEOUT_SECONDS = 6


class KafkaBroker:
    def __init__(self, address: str, driver: subprocess.Popen[str]) -> None:
        assert driver.stdin
        assert driver.stdout
        self.address = address
        self.input, self.output = driver.stdin, driver.stdout
        self.lock = threading.Lock()

    def produce_records(self, partition: int, values: Iterable[object]) -> None:
        lines = "".join(f"{partition} {json.dumps(value)}\n" for value in values)
        with self.lock:
            print(lines, end="", file=self.input, flush=True)

    def fetch_commits(self) -> list[int]:
        with self.lock:
            print("commits", file=self.input, flush=True)
            return list(json.loads(self.output.readline()))


@contextmanager
def start_broker(class_path: str, work_directory: Path, port: int) -> Iterator[KafkaBroker]:
    """Uses port and the next one."""
    jdk_home = subprocess.check_output([CHECKOUT / "bin" / "find-jdk"], text=True).strip()
    java = [f"{jdk_home}/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", class_path]
    java.append("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn")
    address, properties = f"127.0.0.1:{port}", work_directory / "broker.properties"
    properties.write_text(
        BROKER_PROPERTIES.format(address=address, controller_port=port + 1, directory=work_directory / "kafka")
    )
    with ExitStack() as stack:
        log = stack.enter_context((work_directory / "kafka.log").open("ab"))
        format_command = [*java, "kafka.tools.StorageTool", "format", "-t", "A" * 21 + "Q", "-c", str(properties)]
        subprocess.run(format_command, stdout=log, stderr=log, check=True)
        server = stack.enter_context(subprocess.Popen([*java, "kafka.Kafka", properties], stdout=log, stderr=log))
        stack.callback(server.kill)
        command = [*java, str(Path(__file__).with_name("KafkaDriver.java")), address, TOPIC, str(PARTITION_COUNT)]
        driver = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
        stack.enter_context(driver)
        stack.callback(driver.kill)
        broker = KafkaBroker(address, driver)
        # This returns once the topic exists.
        broker.fetch_commits()
        yield broker


@dataclass
class Consumer:
    broker: KafkaBroker
    log_file: Path
    process: subprocess.Popen[bytes] | None = None

    def start_process(self, program: Path, urls: list[str]) -> None:
        properties = self.log_file.with_suffix(".properties")
        properties.write_text(f"session.timeout.ms={SESSION_TIMEOUT_SECONDS * 1000}\nheartbeat.interval.ms=1000\n")
        command = [str(program), "ingest", "kafka", "--bootstrap-servers", self.broker.address, "--topic", TOPIC]
        command += ["--group", TOPIC, "--consumer-config", str(properties), "--url", ",".join(urls)]
        environment = {**os.environ, "ORTHANT_JAVA_OPTS": "-Xmx256m -XX:TieredStopAtLevel=1"}
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def get_exit_code(self) -> int | None:
        return self.process.poll() if self.process else None

    def send_signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def stop_process(self, signal_number: int) -> None:
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process = None
