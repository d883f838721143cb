-- The few entries of the audit log that staff look for among millions of payments. A payment adds nothing to this index.
-- The view uses it only while the two conditions are the same.
CREATE INDEX audit_by_decision ON audit (sequence) WHERE
    actor = 'gateway' OR action = 'ran a command' OR action LIKE 'POST /office/%' OR action LIKE 'PUT /v1/customers/%/controls%'
    OR action LIKE 'POST /v1/customers/%' OR action LIKE 'PUT /v1/reviews/%' OR action LIKE 'POST /v1/payouts/%' OR action LIKE 'POST /v1/freezes%';

CREATE VIEW audited_decisions AS SELECT * FROM audit WHERE
    actor = 'gateway' OR action = 'ran a command' OR action LIKE 'POST /office/%' OR action LIKE 'PUT /v1/customers/%/controls%'
    OR action LIKE 'POST /v1/customers/%' OR action LIKE 'PUT /v1/reviews/%' OR action LIKE 'POST /v1/payouts/%' OR action LIKE 'POST /v1/freezes%';
