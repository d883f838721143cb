//! Making and ending payment requests and holds, and paying them within the firm.

use std::time::Duration;

use serde_json::json;
use trellis_books::records::{Answer, Destination, Ending, Intent, Purpose, Reason};
use trellis_books::rows::{Answered, Intended, IntentState};
use trellis_books::{Credential, Decision, Id, Placement, Request};

use super::ordering::{Named, Ordering};
use super::payments::read_reference;
use super::{Orders, unrecorded};
use crate::error::{ErrorCode, Reply};
use crate::intake::grounds;
use crate::model::{
    CaptureRequest, Hold, IntentKind, NewHold, NewRequestToPay, Payment, PaymentKind, QrPayment,
    RequestToPay, id_or_phone, lifetime_ms, party_of,
};

impl Orders {
    pub async fn ask_for_payment(
        &self,
        token: &Credential,
        key: &str,
        request: &NewRequestToPay,
    ) -> Reply<RequestToPay> {
        let it = self.begin(token, key, PaymentKind::Payment, request, Duration::ZERO)?;
        let Named {
            ids: [payee],
            phones: named,
        } = self.resolve([id_or_phone(&request.to)?]).await?;
        let intent = Box::new(Intent {
            key: it.key.clone(),
            payer: None,
            payee: party_of(payee, request.to_account.as_deref())?,
            money: self.read_money(&request.amount, &request.asset).await?,
            reference: read_reference(&request.reference)?,
            lifetime_ms: lifetime_ms(request.expires_in_s)?,
        });
        let asked = self
            .intake
            .ask(
                Request::AskForPayment { intent, named },
                &it.grounds,
                it.patience(),
            )
            .await?;
        let answered = asked.answer.ok_or_else(|| unrecorded(asked.decision))?;
        let row = self.made_by(&it, answered, IntentKind::Request).await?;
        self.books.request_now(&row).await
    }

    pub async fn hold(&self, token: &Credential, key: &str, request: &NewHold) -> Reply<Hold> {
        let money = self.read_money(&request.amount, &request.asset).await?;
        let lifetime_ms = lifetime_ms(request.expires_in_s)?;
        let mut it = self.begin(token, key, PaymentKind::Hold, request, Duration::ZERO)?;
        let names = [id_or_phone(&request.from)?, id_or_phone(&request.to)?];
        let Named {
            ids: [payer, payee],
            phones,
        } = self.resolve(names).await?;
        let mut placement = Placement {
            named: phones,
            ..it.placement(payer, money, Destination::Customer(payee.into()))
        };
        placement.order.reference = read_reference(&request.reference)?;
        let request = |placement| Request::Hold {
            placement,
            lifetime_ms,
        };
        let answered = match self.answer_if_to_itself(&it, &placement).await? {
            None => self.pass(&it, &mut placement, request, None).await?,
            answered => answered,
        };
        let answered = answered.expect("a hold is never just cleared");
        let row = self.made_by(&it, answered, IntentKind::Hold).await?;
        self.books.hold_now(&row).await
    }

    pub async fn capture(
        &self,
        token: &Credential,
        key: &str,
        hold: &str,
        request: &CaptureRequest,
    ) -> Reply<Payment> {
        let id = IntentKind::Hold.read(hold)?;
        let Intended { intent, .. } = self.books.intent(IntentKind::Hold, id).await?;
        let money = self.read_part(request.amount.as_deref(), intent.money)?;
        let subject = json!({ "capture_of": hold, "to": intent.payee, "request": request });
        let mut it = self.begin(token, key, PaymentKind::Capture, &subject, Duration::ZERO)?;
        let payer = intent.payer.expect("a hold has a payer");
        let mut placement = it.placement(payer, money, Destination::Customer(intent.payee));
        placement.order.reference = intent.reference;
        placement.order.purpose = Some(Purpose::Capture(id));
        self.answer(&it, self.place(&it, placement, None).await?)
            .await
    }

    /// Pays the firm's own payment request `id`, in its asset.
    pub async fn pay_request(
        &self,
        mut it: Ordering,
        id: Id,
        request: &QrPayment,
    ) -> Reply<Payment> {
        it.pay_from(request.from_account.as_deref(), request.deadline_ms)?;
        let money = self.read_money(&request.amount, &request.asset).await?;
        let Named {
            ids: [payer],
            phones,
        } = self.resolve([id_or_phone(&request.from)?]).await?;
        let Intended { intent, .. } = self.books.intent(IntentKind::Request, id).await?;
        let mut placement = Placement {
            named: phones,
            ..it.placement(payer, money, Destination::Customer(intent.payee))
        };
        if let Some(answered) = self.answer_if_to_itself(&it, &placement).await? {
            return self.answer(&it, answered).await;
        }
        placement.order.reference = intent.reference;
        placement.order.purpose = Some(Purpose::Request(id));
        self.answer(&it, self.place(&it, placement, None).await?)
            .await
    }

    /// Cancels a request or voids a hold. One that has ended unpaid stays as it is, so this needs no idempotency key.
    pub async fn end_intent(
        &self,
        token: &Credential,
        kind: IntentKind,
        id: &str,
    ) -> Reply<Intended> {
        let intent = self.books.intent(kind, kind.read(id)?).await?.intent.key.id;
        if self.books.treasury_order(intent).await?.is_some() {
            return Err(ErrorCode::Declined.because(format!(
                "it belongs to the treasury order tre_{intent}; cancel that"
            )));
        }
        let by = Some(token.name.clone());
        let decision = self
            .ask(Request::End(Ending { intent, by }), &grounds(token))
            .await?;
        let row = self.books.intent(kind, intent).await?;
        match row.state {
            IntentState::Paid(_) => Err(Reason::AlreadyPaid.into()),
            IntentState::Cancelled | IntentState::Expired => Ok(row),
            IntentState::Open | IntentState::Paying => Err(unrecorded(decision)),
        }
    }

    async fn made_by(
        &self,
        it: &Ordering,
        answered: Answered,
        kind: IntentKind,
    ) -> Reply<Intended> {
        if matches!(&answered.answer, Answer::Intent(key) if key.request == it.key.request) {
            return self.books.intent(kind, answered.id).await;
        }
        let refusal = self.answer(it, answered).await.err();
        Err(refusal.unwrap_or_else(|| unrecorded(Decision::KeyReused)))
    }

    /// An order needs two customers. A phone number may have gone from one to the other since its key was answered, and then
    /// that answer stands.
    async fn answer_if_to_itself(
        &self,
        it: &Ordering,
        placement: &Placement,
    ) -> Reply<Option<Answered>> {
        if !placement.order.spends_nothing() {
            return Ok(None);
        } else if !placement.named.is_empty() {
            (self.intake.await_the_present(&it.grounds, it.patience())).await?;
            if let Some(answered) = self.books.settled(it.key.id, it.deadline).await? {
                return Ok(Some(answered));
            }
        }
        let error = ErrorCode::BadRequest.because("the payer and the payee are the same customer");
        self.refuse(it, error).await.map(Some)
    }
}
