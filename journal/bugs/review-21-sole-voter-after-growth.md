# A damaged or old disk made the first node the only voter again (REVIEW-21)

**Found by** an independent reviewer (a model).

**Symptom.** A log grew from one node to three. After a bit flip in an entry from before the growth, the first node deleted its later
entries, elected itself and saved 200 captures, which were lost when its peers returned.

**Cause.** A rejoin waits for the voters of the newest reported membership. The node's own report named only itself, so it asked nobody.

**Fix.** In `decide_rejoin`, a replica that is the only voter of the newest membership waits for every configured node. The repair of
the log's end uses the same decision.

**Cost.** A sole voter that reboots with a file that lists further nodes waits until they answer, and none holds another cluster's data,
or needs `--trust-disk`. With a file that lists only itself, it still cannot know that the group has grown.

**Tests.** `a_disk_from_before_the_growth_does_not_lead_alone`, `log/grown_founder_becomes_sole_voter.py`.
