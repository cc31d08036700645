"""JSON with a lone surrogate escape, which JSON.stringify writes for text cut inside an emoji,
must be masked."""

from stress_cluster import (
    exit_with_result,
    run_shadowtee,
)

result = run_shadowtee(
    "mask",
    "--key-file",
    "masking.key",
    "--content-type",
    "application/json",
    input=r'{"preview":"Thanks \ud83d"}',
)
exit_with_result(result.returncode == 0, result.stderr)
