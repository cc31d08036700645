# After root's `setup`, the agent of the nodes' user could not start (SOURCE-6)

- **Found by:** an independent tester (a model).
- **Symptom:** The agent exited with "Address already in use".
- **Cause:** `setup` left the agent's directory, socket and counter files in the data directory, owned by root.
- **Fix:** Like `snapshot create`, it refuses root if the data directory belongs to another user.
- **Not covered:** Root's `replay` and `calibrate` leave their empty directories there, owned by root.
- **Cost:** None.
- **Test:** `setup_refuses_root_if_the_nodes_have_another_user`, `operations/root_setup_blocks_agent.py`.
