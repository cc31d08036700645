"""A HAR file from chrome-har 0.2, whose `postData.params` has an object value, must be read."""

import json

from stress_cluster import (
    exit_with_result,
    run_shadowtee,
    write_file,
)

post_data = {
    "mimeType": "application/json",
    "params": [{"name": "cart", "value": {"id": 7}}],
    "text": '{"cart":{"id":7}}',
}
request = {
    "method": "POST",
    "url": "https://shop.test/log",
    "headers": [],
    "queryString": [],
    "postData": post_data,
}
response = {"status": 204, "headers": [], "content": {"size": 0, "mimeType": "text/plain"}}
write_file(
    "browser.har",
    json.dumps(
        {"log": {"version": "1.2", "entries": [{"request": request, "response": response}]}}
    ),
)
result = run_shadowtee("policy", "suggest", "--har", "browser.har")
exit_with_result(result.returncode == 0, result.stderr)
