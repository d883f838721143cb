-- See the file of the same name in ../postgres. Here nothing is announced during a posting.

CREATE INDEX unowned_credits ON entries (reference) WHERE may_be_remittance = 1;
