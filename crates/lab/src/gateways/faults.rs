//! Carries out the faults of gateways, their databases, their webhooks' receivers and their links.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;

use super::back_end::BackEnd;
use super::premises::{Premises, Weather};
use super::terms::Firm;
use crate::clock::{Clock, micros};
use crate::workload::{GatewayAction, GatewayFault};

pub struct Target<'a> {
    pub firm: Firm,
    /// Both are this host's, which need not have the firm's.
    pub premises: &'a [Premises],
    pub back_ends: &'a [Arc<BackEnd>],
}

impl Target<'_> {
    pub async fn suffer(&self, fault: &GatewayFault, clock: Clock) -> anyhow::Result<()> {
        tokio::join!(
            self.suffer_at_home(fault, clock),
            self.suffer_on_links(fault, clock)
        )
        .0
    }

    async fn suffer_at_home(&self, fault: &GatewayFault, clock: Clock) -> anyhow::Result<()> {
        let Some(place) = self.premises.iter().position(|it| it.firm == self.firm) else {
            return Ok(());
        };
        let Premises {
            gateways, database, ..
        } = &self.premises[place];
        let gateway = &gateways[usize::from(fault.action.strikes_twin())];
        if let Some(lost_s) = fault.action.lost_s().filter(|it| *it > 0.0) {
            clock.until(micros(fault.at_s - lost_s)).await;
            database.cut_off_standby().await?;
        }
        clock.until(micros(fault.at_s)).await;
        let end = clock.until(micros(fault.at_s + fault.for_s));
        let mood = &self.back_ends[place].mood;
        match fault.action {
            GatewayAction::Kill { .. } => {
                gateway.server.lock().kill();
                end.await;
                gateway.start()?;
            }
            GatewayAction::Pause { .. } => {
                gateway.server.lock().signal(Signal::STOP);
                end.await;
                gateway.server.lock().signal(Signal::CONT);
            }
            GatewayAction::Failover { .. } => {
                database.kill_primary();
                end.await;
                database.promote_standby().await?;
            }
            GatewayAction::Restore { .. } => {
                gateways.iter().for_each(|it| it.server.lock().kill());
                database.kill_primary();
                database.promote_standby().await?;
                end.await;
                gateways.iter().try_for_each(|it| it.start())?;
            }
            GatewayAction::FailWebhooks {} => {
                mood.lock().failures += 1;
                end.await;
                mood.lock().failures -= 1;
            }
            GatewayAction::SlowWebhooks { delay_ms } => {
                mood.lock().delay += Duration::from_millis(delay_ms);
                end.await;
                mood.lock().delay -= Duration::from_millis(delay_ms);
            }
            GatewayAction::CutPartners {} | GatewayAction::LagPartners { .. } => {}
        }
        Ok(())
    }

    async fn suffer_on_links(&self, fault: &GatewayFault, clock: Clock) {
        clock.until(micros(fault.at_s)).await;
        let end = clock.until(micros(fault.at_s + fault.for_s));
        match fault.action {
            GatewayAction::CutPartners {} => {
                self.change_links(|link| link.cuts += 1);
                end.await;
                self.change_links(|link| link.cuts -= 1);
            }
            GatewayAction::LagPartners { delay_ms } => {
                self.change_links(|link| link.lag += Duration::from_millis(delay_ms));
                end.await;
                self.change_links(|link| link.lag -= Duration::from_millis(delay_ms));
            }
            _ => {}
        }
    }

    /// Both those that the firm calls by, and those that it is called by.
    fn change_links(&self, change: impl Fn(&mut Weather)) {
        for caller in self.premises {
            let links = caller
                .links
                .iter()
                .filter(|(called, _)| [caller.firm, *called].contains(&self.firm));
            links.for_each(|(_, link)| link.weather.send_modify(&change));
        }
    }
}
