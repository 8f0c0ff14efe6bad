"""Tests which imports share a producer."""

import gzip
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from orthant._producers import ProducerPool

COMMON_START = "1\n" * 40_000


def run_import(pool: ProducerPool, path: Path) -> tuple[str, int]:
    with pool.lend_import_producer(path, "a", False) as producer:
        return producer.producer_id, producer.sequence


def fail_import(pool: ProducerPool, path: Path) -> str:
    with pytest.raises(ConnectionError), pool.lend_import_producer(path, "a", False) as producer:
        raise ConnectionError
    return producer.producer_id


def test_repetition_keeps_its_producer_after_another_import_with_the_same_path_and_start(tmp_path: Path) -> None:
    pool, path, copy = ProducerPool(), tmp_path / "ids", tmp_path / "copy"
    path.write_text(COMMON_START + "2\n")
    copy.write_text(COMMON_START + "2\n")
    producer_id = fail_import(pool, path)
    path.write_text(COMMON_START + "3\n")
    run_import(pool, path)
    with pool.lend_producer():
        assert run_import(pool, copy) == (producer_id, 3)


def test_recognizes_content_that_was_compressed_again(tmp_path: Path) -> None:
    pool, path = ProducerPool(), tmp_path / "ids.gz"
    path.write_bytes(gzip.compress(b"1\n", mtime=1))
    producer_id = fail_import(pool, path)
    path.write_bytes(gzip.compress(b"1\n", mtime=2))
    assert run_import(pool, path) == (producer_id, 2)


def test_imports_with_the_same_start_run_one_at_a_time(tmp_path: Path) -> None:
    pool, path = ProducerPool(), tmp_path / "ids"
    path.write_text(COMMON_START)
    with ThreadPoolExecutor() as threads:
        with pool.lend_import_producer(path, "a", False) as first:
            second = threads.submit(run_import, pool, path)
            assert not wait([second], timeout=0.1).done
        assert second.result() == (first.producer_id, 2)
