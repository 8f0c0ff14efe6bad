"""Binds a client to the cluster that answers first at a configured URL."""

from __future__ import annotations

from collections.abc import Sequence

from .errors import ConnectError, WrongClusterError

CLUSTER_HEADER = "Orthant-Cluster"


class ClusterPin:
    """Thread-safe."""

    def __init__(self, configured_urls: Sequence[str]) -> None:
        self._configured_urls = {url.rstrip("/") for url in configured_urls}
        self._headers: dict[str, str] = {}

    def get_headers(self) -> dict[str, str]:
        return self._headers.copy()

    def check_response(self, url: str, actual_id: str | None) -> None:
        """Raise if ``actual_id``, the response's header, names another cluster."""
        if actual_id is None:
            return
        is_configured = url in self._configured_urls
        if is_configured:
            self._headers.setdefault(CLUSTER_HEADER, actual_id)
        expected_id = self._headers.get(CLUSTER_HEADER, actual_id)
        if expected_id != actual_id:
            detail = f"{url} belongs to cluster {actual_id}, but this client uses cluster {expected_id}"
            if is_configured:
                raise WrongClusterError(f"{detail}; correct the URLs, or create a new client for that cluster")
            # An advertised URL can lead elsewhere from the client's network, so its node counts as unreachable.
            raise ConnectError(detail)
