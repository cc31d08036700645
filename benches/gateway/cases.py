"""What is measured: a proxy, a downstream state and a load."""

from dataclasses import dataclass

FRONT_ENDS = ["gateway", "module"]
TEE_STATES = [
    "healthy",
    "shared_core",
    "slow_candidate",
    "agent_paused",
    "agent_killed",
    "log_paused",
    "log_cut_off",
]
MIRROR_STATES = ["healthy", "shadow_slow", "shadow_paused"]
PEAK_RATE = 1333
BURST_RATE = 4000
LARGE_BODY_RATE = 150
"""One core proxies at most 700 requests/s with 1 MB bodies."""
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
    def has_tee(self) -> bool:
        return self.is_copying and self.proxy in [*FRONT_ENDS, "recorder"]

    @property
    def worker_count(self) -> int:
        """One Envoy worker is 80% busy at the burst rate, where queueing hides all else."""
        return 2 if self.rate and self.proxy in ("envoy", "module") else 1

    @property
    def core_counts(self) -> dict[str, int]:
        """The number of cores of each role in `Cores`."""
        return {
            "proxy": self.worker_count,
            "agent": int(self.has_tee and self.state != "shared_core"),
            "load": 1 if self.rate else 2,
            "upstream": 1 if self.rate else 3,
            "downstream": (1 if self.rate else 3) if self.is_copying else 0,
        }

    @property
    def baseline(self) -> "Case":
        """Production as it was before: no tee, and no recorder hop."""
        proxy = {"module": "envoy", "recorder": "direct"}.get(self.proxy, self.proxy)
        return Case(proxy, "off", self.rate, self.body_bytes)


def list_state_cases(rate: int, body_bytes: int) -> list[Case]:
    states_by_proxy = {
        "gateway": ["off", "off_again", *TEE_STATES],
        "envoy": ["off", "off_again", *MIRROR_STATES],
        "module": TEE_STATES,
        "nginx": ["off", *MIRROR_STATES],
        "direct": ["off"],
        "recorder": ["healthy"],
    }
    return [
        Case(proxy, state, rate, body_bytes)
        for proxy, states in states_by_proxy.items()
        for state in states
    ]


def add_baselines(cases: list[Case]) -> list[Case]:
    return list(dict.fromkeys(each for case in cases for each in (case.baseline, case)))


def list_saturation_cases(body_bytes: int) -> list[Case]:
    proxies = [*FRONT_ENDS, "envoy", "nginx"]
    return add_baselines([Case(proxy, "healthy", None, body_bytes) for proxy in proxies])


SUITES = {
    "burst": list_state_cases(BURST_RATE, KIB),
    "burst_16kb": list_state_cases(BURST_RATE, 16 * KIB),
    "peak": list_state_cases(PEAK_RATE, KIB),
    "peak_16kb": list_state_cases(PEAK_RATE, 16 * KIB),
    "large_bodies": list_state_cases(LARGE_BODY_RATE, KIB * KIB),
    "saturation": list_saturation_cases(KIB),
    "saturation_sizes": [*list_saturation_cases(16 * KIB), *list_saturation_cases(KIB * KIB)],
    "outage": add_baselines([Case("gateway", "log_cut_off"), Case("module", "agent_paused")]),
}
