# The package's user could not read what `init` wrote as root (DEPLOY-2)

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** After `sudo shadowtee init /etc/shadowtee`, only root could read the key, the credentials and the tokens. The same held for a
  replaced token and for `key generate`.
- **Cause:** The files have the mode 0600, and the units run as `shadowtee`.
- **Fix:** What root writes gets the owner of its directory, and the package creates `/etc/shadowtee` for its user.
- **Cost:** None. An existing directory keeps its owner.
- **Test:** `configuration::files_that_root_creates_belong_to_the_owner_of_their_directory`. The package was not installed.
