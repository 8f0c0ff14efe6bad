"""Binds a client to the cluster that answers first at a configured URL, and follows its recoveries forward."""

from __future__ import annotations

from collections.abc import Sequence
from http import HTTPStatus
from http.client import HTTPResponse

from ._process import ProcessLock
from .errors import ConnectError, WrongClusterError

CLUSTER_HEADER = "Orthant-Cluster"
PREVIOUS_CLUSTERS_HEADER = "Orthant-Previous-Clusters"


class ClusterPin:
    """Thread-safe."""

    def __init__(self, configured_urls: Sequence[str]) -> None:
        self._configured_urls = {url.rstrip("/") for url in configured_urls}
        self._headers: dict[str, str] = {}
        self._previous_ids: set[str] = set()
        self._lock = ProcessLock()

    def get_headers(self) -> dict[str, str]:
        return self._headers.copy()

    def check_response(self, url: str, response: HTTPResponse) -> None:
        """Raise if ``response`` is from another cluster, or refuses the cluster ID from before a recovery."""
        actual_id = response.getheader(CLUSTER_HEADER)
        if actual_id is None:
            return
        is_configured = url in self._configured_urls
        replaced_ids = response.getheader(PREVIOUS_CLUSTERS_HEADER, "").split(",")
        with self._lock:
            pinned_id = self._headers.get(CLUSTER_HEADER)
            if is_configured if pinned_id is None else pinned_id in replaced_ids:
                self._previous_ids.update(replaced_ids)
                self._headers[CLUSTER_HEADER] = actual_id
            expected_id = self._headers.get(CLUSTER_HEADER, actual_id)
        if expected_id != actual_id:
            detail = f"{url} belongs to cluster {actual_id}, but this client uses cluster {expected_id}"
            if is_configured and actual_id not in self._previous_ids:
                raise WrongClusterError(f"{detail}; correct the URLs, or create a new client for that cluster")
            # An advertised URL can lead elsewhere from the client's network, so its node counts as unreachable.
            # So does a node that a recovery has excluded, or has yet to reach.
            raise ConnectError(detail)
        if response.status == HTTPStatus.MISDIRECTED_REQUEST:
            raise ConnectError(f"{url} refused the request, which named the cluster before its recovery")
