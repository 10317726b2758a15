//! `quorumsync-harness byzantine-node`: a real node whose traffic passes through an [`Adversary`].

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use bytes::Bytes;
use quorumsync_client::api::SubmitRequest;
use quorumsync_node::clock::{read_clock, sleep_until};
use quorumsync_node::{Middleware, Node};
use quorumsync_simulator::{Interceptor, InterceptorOutput};
use quorumsync_transport::{Inbound, Outbound};
use quorumsync_types::testing::TestLedger;
use quorumsync_types::{Lease, Message, NetworkEvent, NodeId};
use tokio::sync::{SetOnce, mpsc, oneshot};

use super::attacks::stale_answers::ReadForger;
use super::{ActionCounts, Adversary, AdversaryConfig, ByzantinePlan, FalseReply, read_json};

/// How often the process looks for the load's start, and writes its action counts.
const FILE_EXCHANGE_INTERVAL: Duration = Duration::from_millis(250);

/// More than the node accepts.
const MAX_REQUEST_BYTES: usize = 16 << 20;

#[derive(Debug, clap::Args)]
pub struct ByzantineNodeArguments {
    /// The node's settings file.
    #[arg(long, value_name = "FILE")]
    settings: PathBuf,
    /// The file in which `run` describes the node's behaviors.
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
}

/// Returns only if the node fails.
pub fn run_byzantine_node(arguments: &ByzantineNodeArguments) -> Result<()> {
    tracing_subscriber::fmt().with_env_filter("error,quorumsync=info").with_ansi(false).init();
    let runtime = tokio::runtime::Runtime::new()?;
    let node = runtime.block_on(Node::load_with_peers(&arguments.settings))?;
    let plan: ByzantinePlan = read_json(&arguments.plan)
        .with_context(|| format!("cannot read {}", arguments.plan.display()))?;
    let mut ledger = TestLedger::from_genesis(plan.ledger.seed, node.genesis.clone());
    ledger.eras = node.eras.clone();
    let adversary = Adversary::new(AdversaryConfig {
        node: plan.node,
        ledger,
        windows: plan.windows.clone(),
        colluders: plan.colluders.clone(),
        flood_accounts: plan.ledger.get_flood_accounts(plan.node),
        seed: rand::random(),
        codec: node.codec.clone(),
    });
    let (input_sender, inputs) = mpsc::unbounded_channel();
    let ports = Arc::new(Ports {
        inputs: input_sender,
        node: SetOnce::new(),
        network: SetOnce::new(),
        forger: ReadForger::default(),
    });
    let driver =
        Driver { earlier_counts: plan.read_action_counts(), plan, adversary, ports: ports.clone() };
    let driver = runtime.spawn(driver.run(inputs));
    let result = runtime.block_on(async {
        tokio::select! {
            result = node.run(AdversaryMiddleware(ports)) => Ok(result?),
            result = driver => result?,
        }
    });
    runtime.shutdown_background();
    result
}

enum Input {
    Inbound(NetworkEvent),
    Outbound(Vec<NodeId>, Message, Lease),
    Submission(Vec<Bytes>, oneshot::Sender<Option<FalseReply>>),
    Read(oneshot::Sender<bool>),
}

/// Stands in for the node toward the transport, and for the transport toward the node.
struct Ports {
    /// Leases bound the inbound events, and the node's own rate limits bound the rest.
    inputs: mpsc::UnboundedSender<Input>,
    node: SetOnce<Arc<dyn Inbound>>,
    network: SetOnce<Arc<dyn Outbound>>,
    forger: ReadForger,
}

impl Ports {
    fn send_input(&self, input: Input) {
        // The channel closes only as the process exits.
        let _ = self.inputs.send(input);
    }

    fn get_network(&self) -> &dyn Outbound {
        self.network.get().expect("wrap_outbound precedes the node's first call").as_ref()
    }
}

impl Inbound for Ports {
    fn deliver(&self, event: NetworkEvent) {
        self.send_input(Input::Inbound(event));
    }
}

impl Outbound for Ports {
    fn send(&self, recipient: NodeId, message: Message, lease: Lease) {
        self.send_input(Input::Outbound(vec![recipient], message, lease));
    }

    fn multicast(&self, recipients: &[NodeId], message: Message) {
        self.send_input(Input::Outbound(recipients.to_vec(), message, Lease::default()));
    }

    fn set_address(&self, peer: NodeId, address: String) {
        self.get_network().set_address(peer, address);
    }

    fn disconnect(&self, peer: NodeId) {
        self.get_network().disconnect(peer);
    }
}

struct AdversaryMiddleware(Arc<Ports>);

impl Middleware for AdversaryMiddleware {
    fn wrap_inbound(&mut self, inbound: Arc<dyn Inbound>) -> Arc<dyn Inbound> {
        assert!(self.0.node.set(inbound).is_ok(), "wrap_inbound was called twice");
        self.0.clone()
    }

    fn wrap_outbound(&mut self, outbound: Arc<dyn Outbound>) -> Arc<dyn Outbound> {
        assert!(self.0.network.set(outbound).is_ok(), "wrap_outbound was called twice");
        self.0.clone()
    }

    fn wrap_router(&mut self, router: Router) -> Router {
        router.layer(from_fn_with_state(self.0.clone(), intercept_request))
    }
}

async fn intercept_request(
    State(ports): State<Arc<Ports>>,
    request: Request,
    next: Next,
) -> Response {
    let (parts, body) = request.into_parts();
    let Ok(body) = to_bytes(body, MAX_REQUEST_BYTES).await else {
        return StatusCode::PAYLOAD_TOO_LARGE.into_response();
    };
    if let Ok(SubmitRequest { updates }) = serde_json::from_slice(&body) {
        let (reply_sender, reply) = oneshot::channel();
        let updates = updates.into_iter().map(|update| update.0).collect();
        ports.send_input(Input::Submission(updates, reply_sender));
        if let Ok(Some(FalseReply { reply, delay })) = reply.await {
            tokio::time::sleep(delay).await;
            return Json(reply).into_response();
        }
    }
    if parts.uri.query().is_some_and(|query| query.contains("nonce=")) {
        let (sender, is_intercepted) = oneshot::channel();
        ports.send_input(Input::Read(sender));
        if is_intercepted.await == Ok(true) {
            let reply = ports.forger.forge_reply(&parts, &body, &next).await;
            return reply.unwrap_or_else(|_| StatusCode::SERVICE_UNAVAILABLE.into_response());
        }
    }
    next.run(Request::from_parts(parts, Body::from(body))).await
}

struct Driver {
    plan: ByzantinePlan,
    adversary: Adversary,
    ports: Arc<Ports>,
    /// The actions of this node's earlier processes.
    earlier_counts: ActionCounts,
}

impl Driver {
    async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Input>) -> Result<()> {
        let ports = self.ports.clone();
        let (node, network) = (ports.node.wait().await, ports.network.wait().await);
        let mut file_exchanges = tokio::time::interval(FILE_EXCHANGE_INTERVAL);
        file_exchanges.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        self.exchange_files()?;
        loop {
            tokio::select! {
                Some(input) = inputs.recv() => self.handle_input(input),
                () = sleep_until(self.adversary.get_deadline()) => {}
                _ = file_exchanges.tick() => self.exchange_files()?,
            }
            self.adversary.handle_timeout(read_clock());
            while let Some(output) = self.adversary.poll_output() {
                match output {
                    InterceptorOutput::Deliver(event) => node.deliver(event),
                    InterceptorOutput::Send { recipients, message, lease } => {
                        match recipients[..] {
                            [recipient] => network.send(recipient, message, lease),
                            _ => network.multicast(&recipients, message),
                        }
                    }
                }
            }
        }
    }

    fn handle_input(&mut self, input: Input) {
        let now = read_clock();
        match input {
            Input::Inbound(event) => self.adversary.handle_inbound(now, event),
            Input::Outbound(recipients, message, lease) => {
                self.adversary.handle_outbound(now, &recipients, message, lease);
            }
            Input::Read(reply) => _ = reply.send(self.adversary.intercept_read(now)),
            Input::Submission(updates, reply) => {
                // The client may have closed its connection.
                let _ = reply.send(self.adversary.intercept_submission(now, &updates));
            }
        }
    }

    fn exchange_files(&mut self) -> Result<()> {
        if let Some(start_unix_ms) = self.plan.read_load_start_unix_ms() {
            let now = read_clock();
            let time_s = (now.unix_ms as f64 - start_unix_ms as f64) / 1000.0;
            self.adversary.set_scenario_time(now, time_s);
        }
        let mut counts = self.earlier_counts.clone();
        counts.add_counts(self.adversary.action_counts());
        self.plan.write_action_counts(&counts).context("cannot write the action counts")
    }
}
