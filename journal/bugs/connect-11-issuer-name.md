# A CA whose name repeats an attribute failed every HTTPS call

- **Found by:** an independent tester (a model).
- **How it showed:** With the subject `DC=test, DC=shop`, clients found no issuer for the recorder's certificates.
- **Cause:** rcgen keeps one value for each attribute type, so a leaf's issuer differed from the CA's subject.
- **Fix:** The leaf gets the bytes of the CA's subject, and is signed again.
- **Cost:** A second signature for each host.
- **Test:** `a_ca_whose_name_repeats_an_attribute_issues_valid_certificates` in `crates/proxy/tests/proxy/recorder.rs`.
