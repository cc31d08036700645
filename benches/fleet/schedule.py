"""The phases of the scenario. Every host follows them by its own wall clock."""

import time
from dataclasses import dataclass, replace
from typing import Literal

# The generators report latency for each segment, and a fault lasts one segment.
SEGMENT_SECONDS = 10
BURST_SEGMENTS = ["healthy", "workers_slowed", "workers_paused", "log_paused", "recovering"]
# When the `loss` phase loses its hosts.
LOSS_SECONDS = SEGMENT_SECONDS
# A generator is started this long before a phase, and builds its requests meanwhile.
GENERATOR_STARTUP_SECONDS = 0.5
# This long before a phase with fewer workers, the others stop. The controller notices after 6 s.
SCALE_DOWN_SECONDS = 10
# The observer waits this long past the schedule for a run to finish.
MAX_OVERRUN_SECONDS = 180


@dataclass(frozen=True)
class Phase:
    name: str
    seconds: int
    # The time without traffic that follows.
    idle_seconds: int
    load: Literal["peak", "burst"] | None
    is_copying: bool = True
    # The configuration file of the live run that compares this phase.
    run_config: str | None = None
    # The number of the checkout's workers that replay the `checkout` phase in this one.
    worker_count: int | None = None
    start_time: float = 0

    @property
    def end_time(self) -> float:
        return self.start_time + self.seconds

    def get_segment_time(self, name: str) -> float:
        return self.start_time + BURST_SEGMENTS.index(name) * SEGMENT_SECONDS


PHASES = [
    Phase("warmup", 10, 4, "peak"),
    Phase("tokens", 5, 9, None),
    Phase("peak", 60, 5, "peak", run_config="shadowtee.toml"),
    Phase("peak_off", 2 * SEGMENT_SECONDS, 4, "peak", is_copying=False),
    Phase("burst_off", 2 * SEGMENT_SECONDS, 8, "burst", is_copying=False),
    Phase("burst", len(BURST_SEGMENTS) * SEGMENT_SECONDS, 65, "burst", run_config="shedding.toml"),
    Phase("loss", 40, 45, "peak", run_config="shadowtee.toml"),
    Phase("overload", 30, 20, "burst"),
    Phase("replay", 35, 0, None),
    Phase("checkout", 240, 50, None),
    # It ends when its run has finished.
    Phase("checkout_replay", 0, 0, None),
    # A run commits little in its first 30 s, while each worker confirms its first differences.
    *(Phase(f"checkout_replay_{n}", 75, 15, None, worker_count=n) for n in [32, 16, 8, 4, 2, 1]),
]
FLEET_PHASES = ["warmup", "tokens", "peak", "peak_off", "burst_off", "burst", "loss"]


def plan_phases(names: list[str], start_time: float) -> dict[str, Phase]:
    phases = {}
    for phase in PHASES:
        if phase.name in names:
            phases[phase.name] = replace(phase, start_time=start_time)
            start_time += phase.seconds + phase.idle_seconds
    return phases


def get_checkout_phase(phases: dict[str, Phase]) -> Phase:
    """Returns the phase in which the checkout has traffic."""
    return phases.get("checkout") or phases["peak"]


def get_end_time(phases: dict[str, Phase]) -> float:
    return max(phase.end_time + phase.idle_seconds for phase in phases.values())


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0, wall_time - time.time()))
