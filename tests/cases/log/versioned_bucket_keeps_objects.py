"""OUTSIDE-3: in a versioned bucket, a deleted object stays behind a delete marker.

Trigger: versioning is enabled on the bucket.
--control: it is not.
"""

import re

from log_cluster import IS_CONTROL, Cluster, run_test
from object_deletion import RETENTION_SETTINGS, check_deletion
from store_cluster import StoreCluster, call_store

VERSIONING = (
    '<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">'
    "<Status>Enabled</Status></VersioningConfiguration>"
)


def list_version_keys() -> set[str]:
    listing = call_store("GET", "?versions=")
    listing.check_returncode()
    return set(re.findall(r"<Key>([^<]*\.object)</Key>", listing.stdout.decode()))


def check_bucket(cluster: StoreCluster) -> tuple[bool, str]:
    cluster.start_node("store")
    if not IS_CONTROL:
        options = ["-H", "content-type: application/xml", "--data", VERSIONING]
        call_store("PUT", "?versioning=", *options).check_returncode()
    Cluster.start_all(cluster)
    return check_deletion(cluster, list_version_keys)


run_test(check_bucket, StoreCluster, settings=RETENTION_SETTINGS, shard_count=1)
