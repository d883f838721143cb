"""Pays through a gateway, and then through a node, with nothing but the clients generated from their documents."""

import base64
import io
import struct
import sys

import gateway_client
import node_client
from blake3 import blake3
from gateway_client.api.compliance import check_audit, list_reviews, put_controls
from gateway_client.api.customers import get_statement
from gateway_client.api.payments import create_payment, list_payments
from gateway_client.api.payouts import create_payout, get_payout, list_payout_rows
from gateway_client.api.remittances import create_quote, create_remittance
from gateway_client.api.webhooks import replay_webhooks
from gateway_client.models import ApiError, Controls, ErrorCode, PaymentRequest, PaymentStatus, Person, QuoteRequest, RemittanceRequest, ReplayRequest
from gateway_client.types import File
from nacl.signing import SigningKey
from node_client.api.addresses import output, outputs
from node_client.api.ledgers import latest_ledger
from node_client.api.payments import submit
from node_client.models import AnswerConfirmed, OutputReplySpent, OutputReplyUnspent, SubmitOne

gateway_url, node_url, network, seed, address, payee_firm = sys.argv[1:]
gateway = gateway_client.AuthenticatedClient(gateway_url, token="devnet", raise_on_unexpected_status=True)
node = node_client.Client(node_url, raise_on_unexpected_status=True)


def pay(amount):
    request = PaymentRequest(from_="maria", to=address, amount=amount, asset="USD")
    return create_payment.sync(client=gateway, body=request, idempotency_key=f"python-{amount}", wait_ms=60_000)


refused = pay("1000000")
assert isinstance(refused, ApiError) and refused.code == ErrorCode.INSUFFICIENT_FUNDS, refused
put_controls.sync("maria", client=gateway, body=Controls(blocked=True))
assert pay("1").code == ErrorCode.BLOCKED
put_controls.sync("maria", client=gateway, body=Controls(blocked=False))
assert list_reviews.sync(client=gateway).reviews == [] and check_audit.sync(client=gateway).intact
assert pay("3.50").status == PaymentStatus.CONFIRMED

quote = create_quote.sync(client=gateway, body=QuoteRequest(received_amount="500", asset="USD", payee_asset="KES"))
name = {"nameIdentifier": [{"primaryIdentifier": "Lopez", "naturalPersonNameIdentifierType": "LEGL"}]}
originator = Person.from_dict({"naturalPerson": {"name": name, "customerIdentification": "maria"}})
request = RemittanceRequest(from_="maria", firm=payee_firm, to="+254700000001", amount=quote.amount, asset="USD", quote=quote.quote, originator=originator)
assert create_remittance.sync(client=gateway, body=request, idempotency_key="python", wait_ms=60_000).received_amount == "500.00"
[found] = list_payments.sync(client=gateway, search="python", status=PaymentStatus.CONFIRMED).payments
assert found.ivms101.originator.originator_person[0].natural_person == originator.natural_person
assert found.id.removeprefix("pay_") in get_statement.sync("maria", client=gateway, asset="USD", first_day="2000-01-01", last_day="2099-01-01")
assert replay_webhooks.sync(client=gateway, body=ReplayRequest(since_ms=0)).count == 0  # A devnet has no webhook.

payroll = File(payload=io.BytesIO(f"to,firm,amount\n+254700000001,{payee_firm},1\nnobody,{payee_firm},2".encode()))
payout = create_payout.sync(client=gateway, body=payroll, from_="maria", asset="USD", idempotency_key="python")
assert get_payout.sync(payout.id, client=gateway, wait_ms=60_000).paid_amount == "1.00"
assert [row.error for row in list_payout_rows.sync(payout.id, client=gateway).rows] == [None, "unknown_payee"]

# The key that was paid now pays itself, as docs/protocol.md has it.
key = SigningKey(bytes.fromhex(seed))
while not hasattr(page := outputs.sync(address, client=node), "outputs") or not page.outputs:
    pass
[held] = page.outputs
assert isinstance(output.sync(held.number, client=node), OutputReplyUnspent)
expiry_ms = latest_ledger.sync(client=node).header.close_time_ms + 30_000
owner = bytes(key.verify_key)
body = struct.pack("<6BQQ32sHQ32s", 1, 1, 1, 0, 1, 0, expiry_ms, held.number, owner, held.asset, int(held.amount), owner)
payment_id = blake3(bytes.fromhex(network) + body, key=b"trellis/payment".ljust(32, b"\0")).digest()
signed = base64.b64encode(body + key.sign(payment_id).signature).decode()

answer = submit.sync(client=node, body=SubmitOne(payment=signed), wait_ms=60_000)
assert isinstance(answer, AnswerConfirmed) and answer.id == payment_id.hex(), answer
assert isinstance(output.sync(held.number, client=node), OutputReplySpent)
print(f"confirmed in ledger {answer.ledger}")
