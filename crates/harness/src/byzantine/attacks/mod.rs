//! The attacks of which the behaviors consist.

mod adaptive;
mod clients;
mod delays;
mod equivocation;
mod false_heights;
mod false_offers;
pub(super) mod fixed;
mod forgery;
mod invalid_certificates;
mod invalid_proposals;
mod leadership;
mod relays;
mod replay;
mod request_flood;
mod sketches;
pub(super) mod stale_answers;
mod stream_flood;
mod stripes;
mod withholding;
mod wrong_data;

use self::wrong_data::{Alteration, WrongData};
use super::attack::Attack;
use crate::scenario::{Behavior, BehaviorWindow};

pub(super) fn create_attacks(window: &BehaviorWindow) -> Vec<Box<dyn Attack>> {
    // A dishonest server does harm only when it is asked, so it also competes for requests.
    let create_server = |attack: Box<dyn Attack>| vec![attack, Box::new(false_offers::FalseOffers)];
    let create_wrong_server =
        |alteration| create_server(Box::new(WrongData::new(alteration, window)));
    let create_flooder = |attack: Box<dyn Attack>| {
        vec![attack, Box::<invalid_proposals::InvalidProposals>::default()]
    };
    match window.behavior {
        Behavior::Silent => vec![Box::new(delays::Silence)],
        Behavior::Drip => create_server(Box::<delays::Drip>::default()),
        Behavior::SwallowUpdates => vec![Box::new(clients::FalseAcceptance)],
        Behavior::DelayProposals => vec![Box::new(leadership::DelayedProposals::until_deadline())],
        Behavior::CensorUpdates => vec![Box::new(leadership::Censorship::UntilOverdue)],
        Behavior::EvadeComplaints => vec![
            Box::new(leadership::DelayedProposals::without_complaints()),
            Box::new(leadership::Censorship::Minority),
        ],
        Behavior::EmptyProposals => vec![Box::new(leadership::Censorship::Permanent)],
        Behavior::WithholdProposals => vec![Box::<withholding::WithheldProposals>::default()],
        Behavior::DelayNotarizations => vec![Box::<withholding::DelayedNotarizations>::default()],
        Behavior::SelectiveSend => create_server(Box::new(withholding::SelectiveSend)),
        Behavior::WrongBytes => create_wrong_server(Alteration::SignedChange),
        Behavior::OmitUpdates => create_wrong_server(Alteration::SignedOmission),
        Behavior::UnsignedGarbage => create_wrong_server(Alteration::UnsignedChange),
        Behavior::FalseHeight => vec![Box::new(false_heights::FalseHeights)],
        Behavior::FalseReceipt => vec![Box::new(clients::FalseReceipts)],
        Behavior::BadSketch => create_server(Box::<sketches::BadSketches>::default()),
        Behavior::JunkFeed => vec![Box::new(sketches::JunkFeed(window.rate_multiple))],
        Behavior::JunkSketches => {
            vec![Box::new(sketches::JunkSketches { rate_multiple: window.rate_multiple })]
        }
        Behavior::ReplayOld => create_server(Box::<replay::Replay>::default()),
        Behavior::ReplayCommitments => {
            create_flooder(Box::<stream_flood::ReplayedUpdates>::default())
        }
        Behavior::FloodUpdates => create_flooder(Box::<stream_flood::NewUpdates>::default()),
        Behavior::WithholdCommitments => vec![Box::<stream_flood::WithheldBursts>::default()],
        Behavior::FloodRequests => vec![Box::<request_flood::RequestFlood>::default()],
        Behavior::InvalidCertificates => {
            vec![Box::<invalid_certificates::InvalidCertificates>::default()]
        }
        Behavior::PoseAsLagging => vec![Box::<adaptive::FalseLag>::default()],
        Behavior::UploadMinimum => create_server(Box::<adaptive::MinimumUpload>::default()),
        Behavior::TakeFeedSlots => vec![Box::<adaptive::FeedSlots>::default()],
        Behavior::TakeStripeSlots => vec![Box::new(adaptive::FeedSlots::for_one_stripe())],
        Behavior::DripStripe => create_server(Box::new(stripes::StripeAttack::Drip)),
        Behavior::WithholdStripe => create_server(Box::new(stripes::StripeAttack::Withhold)),
        Behavior::DropProbes => vec![Box::new(relays::DroppedProbes)],
        Behavior::DelayProbes => vec![Box::new(relays::DelayedProbes)],
        Behavior::FalseFreshness => vec![Box::<relays::FalseFreshness>::default()],
        Behavior::FloodProbes => vec![Box::<relays::ProbeFlood>::default()],
        Behavior::StaleAnswers => vec![Box::new(stale_answers::StaleAnswers)],
        Behavior::Equivocate => vec![Box::<equivocation::Equivocation>::default()],
    }
}
