"""The proxies must not start without the program that they depend on."""

import os
import tempfile
import unittest
from unittest import mock

from proxy import Network


class NetworkTest(unittest.TestCase):
    def test_names_the_missing_program(self) -> None:
        with (
            tempfile.TemporaryDirectory() as empty_directory,
            mock.patch.dict(os.environ, PATH=empty_directory),
            self.assertRaisesRegex(SystemExit, "install iproute2"),  # noqa: PT027
        ):
            Network()
