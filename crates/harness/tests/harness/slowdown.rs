//! Slow disks and stolen cores.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use quorumsync_harness::host::contention::Contention;
use quorumsync_harness::slow_disk::SlowDisk;
use rustix::thread::sched_getcpu;

use crate::run::wait_until;
use crate::sandbox::Sandbox;

#[test]
fn fsync_waits_for_the_bytes_before_it_and_for_its_own_delay() {
    let directory = tempfile::tempdir().unwrap();
    let disk = SlowDisk::create(directory.path()).unwrap();
    let write_megabyte = || {
        let mut command = Command::new("sh");
        command.args(["-ec", "dd if=/dev/zero bs=100000 count=10 status=none >file; sync file"]);
        disk.preload_library(command.current_dir(&directory));
        let start = Instant::now();
        assert!(command.status().unwrap().success());
        (start.elapsed(), disk.read_usage().unwrap().busy_s)
    };
    assert_eq!(write_megabyte().1, 0.0);
    disk.set_speed(Some(5.0), Some(100.0)).unwrap();
    let (elapsed, busy_s) = write_megabyte();
    assert!(elapsed >= Duration::from_millis(299), "{elapsed:?}");
    assert!((busy_s - 0.3).abs() < 1e-6, "{busy_s}");
    disk.set_speed(None, None).unwrap();
    assert_eq!(write_megabyte().1, busy_s);
}

#[test]
fn contention_takes_at_most_its_share_of_a_core() {
    let (stolen_ns, start) = (Arc::<AtomicU64>::default(), Instant::now());
    let _contention = Contention::start(&[sched_getcpu()], 0.25, 1, &stolen_ns).unwrap();
    let read_stolen_s = || stolen_ns.load(Ordering::Relaxed) as f64 / 1e9;
    wait_until(|| read_stolen_s() >= 0.5);
    let share = read_stolen_s() / start.elapsed().as_secs_f64();
    assert!(share < 0.35, "{share}");
}

#[test]
fn more_cores_than_the_host_has_are_refused() {
    let scenario = "name = 'large'
        duration_s = 1
        cluster = {authorities = 1, mirrors = 2}
        machine = [{mirrors = 'all', cores = 1024}]";
    let output = Sandbox::new().run_harness(scenario, 2);
    assert!(output.contains("machine.cores = 1024 for mirror-0 exceeds"), "{output}");
}

#[test]
fn report_shows_the_emulated_cores_and_disk() {
    let mut sandbox = Sandbox::new();
    let scenario = "name = 'slow'
        duration_s = 3
        cluster = {authorities = 1, mirrors = 1}
        load = {rate = 50}
        machine = [{mirrors = '0', cores = 1}]
        slowdown = [{mirrors = '0', from_s = 1, fsync_ms = 200}]";
    sandbox.run_harness(scenario, 0);
    let mirror = &sandbox.read_report()["activity"]["mirrors"][0];
    assert_eq!(mirror["core_count"], 1);
    assert!(mirror["gauges"]["disk_busy_share"].as_f64() > Some(0.0), "{mirror}");
}
