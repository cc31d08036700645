"""What is measured: a proxy, a downstream state and a load."""

from dataclasses import dataclass

TEE_PROXIES = ["gateway", "module", "recorder"]
TEE_STATES = [
    "healthy",
    "shared_core",
    "agent_paused",
    "agent_killed",
    "log_paused",
    "log_cut_off",
]
MIRROR_STATES = ["healthy", "shadow_slow", "shadow_paused"]
PEAK_RATE = 1333
BURST_RATE = 4000
KIB = 1024


@dataclass(frozen=True)
class Case:
    proxy: str
    """gateway, recorder, module (Envoy with the tee), envoy, nginx, or direct (no proxy)."""
    state: str
    """`off` and its control `off_again` copy nothing. In `shared_core` the agent runs on the
    proxy's cores."""
    rate: int | None = BURST_RATE
    """None is saturation."""
    body_bytes: int = KIB

    @property
    def is_copying(self) -> bool:
        return not self.state.startswith("off")

    @property
    def worker_count(self) -> int:
        """One Envoy worker is 80% busy at the burst rate, where queueing hides all else."""
        return 2 if self.rate and self.proxy in ("envoy", "module") else 1

    @property
    def baseline(self) -> "Case":
        """Production as it was before: no tee, and no recorder hop."""
        proxy = {"module": "envoy", "recorder": "direct"}.get(self.proxy, self.proxy)
        return Case(proxy, "off", self.rate, self.body_bytes)


def list_healthy_cases(rate: int | None, body_bytes: int) -> list[Case]:
    proxies = ["gateway", "module", "envoy", "nginx"]
    cases = [Case(proxy, "healthy", rate, body_bytes) for proxy in proxies]
    return list(dict.fromkeys(each for case in cases for each in (case.baseline, case)))


SUITES = {
    "states": [
        *(Case("gateway", state) for state in ["off", *TEE_STATES, "off_again"]),
        Case("envoy", "off"),
        *(Case("module", state) for state in TEE_STATES),
        *(Case("envoy", state) for state in ["off_again", *MIRROR_STATES]),
        *(Case("nginx", state) for state in ["off", *MIRROR_STATES]),
        Case("direct", "off"),
        Case("recorder", "healthy"),
    ],
    "saturation": list_healthy_cases(None, KIB),
    "sizes": [
        *list_healthy_cases(PEAK_RATE, KIB),
        *list_healthy_cases(PEAK_RATE, 16 * KIB),
        *list_healthy_cases(50, KIB * KIB),
    ],
    "saturation_sizes": [*list_healthy_cases(None, 16 * KIB), *list_healthy_cases(None, KIB * KIB)],
    "outage": [Case("gateway", "log_cut_off"), Case("module", "agent_paused")],
}
