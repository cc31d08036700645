"""`policy suggest` must not draft `keep` for tax IDs, health data, race or birth dates."""

import tomllib

from stress_cluster import (
    DATABASE,
    configure_cluster,
    exit_with_result,
    run_shadowtee,
    start_postgres,
)

start_postgres("""create table people as select i as id, 'T' || i * 7919 as customer_tax_id, 'U' || i * 7919 as "ownerTaxId", 'M' || i * 7919 as medicare_id,
(array['positive', 'negative'])[i % 2 + 1] as hiv_status, (array['gay', 'straight'])[i % 2 + 1] as sexual_orientation, (array['asian', 'black'])[i % 2 + 1] as race,
'1980-01-01'::timestamptz + i * interval '1 day' as born_at from generate_series(1, 1000) i""")
configure_cluster("", extra_sections=DATABASE)
draft = tomllib.loads(run_shadowtee("policy", "suggest", "--database", check=True).stdout)
decisions = [item for item in draft.get("decision", {}).values() if item["action"] == "keep"]
decided_columns = [column for item in decisions for column in item["table"]["people"]]
kept_columns = sorted({*draft["table"]["people"].get("keep", []), *decided_columns} - {"id"})
exit_with_result(not kept_columns, f"kept: {kept_columns}")
