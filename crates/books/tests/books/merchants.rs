//! What merchants ask of the books.

use trellis_books::records::*;
use trellis_books::*;

use crate::network::*;

/// For `bob`.
pub fn asking(key: &str, money: Money, lifetime_ms: u64) -> Request {
    let intent = Box::new(Intent {
        key: order(key, "anyone", Destination::Customer(party("bob")), money).key,
        payer: None,
        payee: party("bob"),
        money,
        reference: Vec::new(),
        lifetime_ms,
    });
    Request::AskForPayment {
        intent,
        named: Vec::new(),
    }
}

pub fn placement(request: Request) -> Box<Placement> {
    let Request::Order(placement) = request else {
        panic!("it is no order")
    };
    placement
}

/// A hold in place of the `payment`.
pub fn holding(payment: Request, lifetime_ms: u64) -> Request {
    Request::Hold {
        placement: placement(payment),
        lifetime_ms,
    }
}

pub fn with_purpose(payment: Request, purpose: Purpose) -> Request {
    let mut placement = placement(payment);
    placement.order.purpose = Some(purpose);
    Request::Order(placement)
}

pub fn ending(intent: Id, is_by_hand: bool) -> Request {
    let by = is_by_hand.then(|| text("back-end"));
    Request::End(Ending { intent, by })
}
