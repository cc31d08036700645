# Examples showed tokens that no side had sent (WEB-10)

**Found by** an independent tester (a model), in a browser.

**Symptom.** A capture's card and address had one token on the request page, and another on the difference page.

**Cause.** Everything that a verdict stores passes the detectors, because a candidate can invent sensitive text. A token has the format of its value, so it was tokenized again.

**Fix.** A detected value of at least 8 bytes that occurs in the request's saved captures is left as it is. It is stored already, so nothing new is revealed.

**Still true.** A token that only the snapshot or another request has is tokenized again, on every side alike. Only a card's token has a tag by which it is recognized. Any email address or phone number is some value's token, so leaving those would store the ones that a candidate invents.

**Test.** `examples_show_the_tokens_of_the_capture`.
