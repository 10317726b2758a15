//! Takes a node's cores from it in bursts, as a busy hypervisor does.
//!
//! The node runs under `SCHED_IDLE`, so an ordinary thread that spins on one of its cores preempts
//! it at once. Neither needs a privilege.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_distr::Exp1;
use rustix::process::Pid;

use super::cores::set_thread_cores;
use super::detail_schedule::read_thread_cpu_time;
use crate::random::create_rng;

const MEAN_BURST_S: f64 = 0.02;

/// How long a thread of the node stays on one core.
pub const PIN_INTERVAL_S: f64 = 1.0;

/// One spinning thread for each core, until this value is dropped.
pub struct Contention {
    is_stopped: Arc<AtomicBool>,
}

impl Contention {
    /// The threads add their CPU time to `stolen_ns`.
    pub fn start(
        cores: &[usize],
        share: f64,
        seed: u64,
        stolen_ns: &Arc<AtomicU64>,
    ) -> io::Result<Self> {
        let contention = Self { is_stopped: Arc::default() };
        for (index, &core) in cores.iter().enumerate() {
            let (is_stopped, stolen_ns) = (contention.is_stopped.clone(), stolen_ns.clone());
            let rng = create_rng(seed, &format!("contention {index}"));
            thread::Builder::new().name(format!("contention-{core}")).spawn(move || {
                set_thread_cores(None, &[core]).expect("the core was allowed at the set-up");
                occupy_core(share, rng, &is_stopped, &stolen_ns);
            })?;
        }
        Ok(contention)
    }
}

impl Drop for Contention {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

/// Bursts count CPU time and follow a fixed schedule, so late wake-ups do not lower the share.
fn occupy_core(share: f64, mut rng: impl Rng, is_stopped: &AtomicBool, stolen_ns: &AtomicU64) {
    let mut burst_start = Instant::now();
    while !is_stopped.load(Ordering::Relaxed) {
        let [burst, gap] = [MEAN_BURST_S, MEAN_BURST_S * (1.0 - share) / share]
            .map(|mean_s| Duration::from_secs_f64(mean_s * rng.sample::<f64, _>(Exp1)));
        let end = read_thread_cpu_time() + burst;
        while read_thread_cpu_time() < end {}
        stolen_ns.fetch_add(burst.as_nanos() as u64, Ordering::Relaxed);
        burst_start += burst + gap;
        thread::sleep(burst_start.saturating_duration_since(Instant::now()));
    }
}

/// A guest cannot see that a virtual CPU is preempted, so it does not move threads off it. This
/// kernel would, unless each thread has only one core.
pub fn pin_threads(thread_ids: &[u64], cores: &[usize], rng: &mut impl Rng) {
    for &thread_id in thread_ids {
        let index = rng.random_range(0..cores.len());
        confine_threads(&[thread_id], &cores[index..=index]);
    }
}

pub fn confine_threads(thread_ids: &[u64], cores: &[usize]) {
    for thread_id in thread_ids.iter().filter_map(|&id| Pid::from_raw(id as i32)) {
        // This fails if the thread has exited.
        let _ = set_thread_cores(Some(thread_id), cores);
    }
}
