# Bug 144: a `PUT` erased other fields, and a beneficiary's name did not count

**How it showed.** `{"accepts_remittances": false}` erased the customer's phone number and name. Two firms had one number for different people, and a remittance to the wrong firm was paid although it named the right person.

**A `PUT`.** It replaced two fields and kept the third, while an import kept all. Two other routes had the same fault: a block erased the customer's own limits, and a new rate the desk's fee.
Now an absent field stays everywhere, and `null` or `{}` removes. A `PATCH` beside the old `PUT` would have broken no program, but would have left the loss as the default.

**The beneficiary.** The payee's firm compares the names, since only it has its customer's. Equal strings would decline most honest remittances: firms differ in case, accents, order and middle names.
A distance in edits would pay Mario for Maria. So every word of one name must be in the other.

| Limit | Why it stays |
| --- | --- |
| "Lopez" agrees with "Maria Lopez" | Many firms hold one name for a person, or a short name for a business |
| A name in another script is declined | The sender can look the payee up, and use that name |
| A customer with no name is declined by phone number | Nothing shows whose number it is. By id it is paid, since an id never changes hands |
| A partner's older gateway does not check | It tells the sender's firm no name when one was given |

**Tests.** `tests/gateway/requests.test.js`, and those in `typed.rs`.
