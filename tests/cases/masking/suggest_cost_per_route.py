"""`policy suggest` must draft 300 routes of 1 field within 3 s of CPU time and 200 MiB."""

import json
import resource

from stress_cluster import (
    exit_with_result,
    run_shadowtee,
    write_file,
)

response = {
    "description": "OK",
    "content": {
        "application/json": {
            "schema": {"type": "object", "properties": {"total_cents": {"type": "integer"}}}
        }
    },
}
paths = {f"/r{index}": {"get": {"responses": {"200": response}}} for index in range(300)}
write_file(
    "api.json",
    json.dumps({"openapi": "3.0.3", "info": {"title": "API", "version": "1"}, "paths": paths}),
)
run_shadowtee("policy", "suggest", "--openapi", "api.json", check=True)
usage = resource.getrusage(resource.RUSAGE_CHILDREN)
exit_with_result(
    usage.ru_utime < 3 and usage.ru_maxrss < 200 << 10,
    f"{usage.ru_utime:.1f} s, {usage.ru_maxrss >> 10} MiB",
)
