//! Recording a recall, and its steps.

use trellis_books::records::{CaseAction, CaseOpening, CaseStep};
use trellis_books::rows::Case;
use trellis_books::{Credential, Decision, Grounds, Id, Request};

use super::{Orders, unrecorded};
use crate::error::Reply;
use crate::intake::grounds;

impl Orders {
    /// Returns the case with that id as it then stands, which another opening may have made.
    pub async fn open_case(&self, opening: CaseOpening, grounds: &Grounds) -> Reply<Case> {
        let id = opening.id();
        (self.record_case(id, Request::Case(opening.into()), grounds)).await
    }

    /// Returns the case as it then stands, which another step may have taken elsewhere.
    pub async fn step_case(
        &self,
        case: Id,
        action: CaseAction,
        by: Option<&Credential>,
        statement: Option<String>,
    ) -> Reply<Case> {
        let step = Request::CaseStep(CaseStep {
            case,
            action,
            by: by.map(|it| it.name.clone()),
            statement,
        });
        self.record_case(case, step, &grounds(by)).await
    }

    async fn record_case(&self, id: Id, request: Request, grounds: &Grounds) -> Reply<Case> {
        match self.ask(request, grounds).await? {
            Decision::Done => {
                (self.books.case(id).await?).ok_or_else(|| unrecorded(Decision::Overtaken))
            }
            decision => Err(unrecorded(decision)),
        }
    }
}
