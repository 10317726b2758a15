//! The kernel's counters of a whole machine, which show the resource that limits it.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{major, minor};

use crate::record::MachineUsage;
use crate::scenario::BYTES_PER_MBIT;

/// The first fields of `/proc/stat`.
const CPU_STATES: [&str; 8] =
    ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];

/// Totals by name. The unit in a name is that of the increase per second.
pub type HostCounters = BTreeMap<String, f64>;

/// The index of the milliseconds with a request in flight, in a block device's `stat` file.
const DISK_BUSY_FIELD_INDEX: usize = 9;

/// Omits what this kernel does not report. The disk is the one that holds `path`.
pub(super) fn read_host_counters(path: &Path) -> HostCounters {
    let read_file = |path: &str| fs::read_to_string(path).unwrap_or_default();
    let mut counters = HostCounters::new();
    let mut add_counter = |name: String, text: Option<&str>, divisor: f64| {
        counters.extend(text.and_then(|text| Some((name, text.parse::<f64>().ok()? / divisor))));
    };
    let ticks_per_second = rustix::param::clock_ticks_per_second() as f64;
    for (state, ticks) in CPU_STATES.iter().zip(read_file("/proc/stat").split_whitespace().skip(1))
    {
        add_counter(format!("cores.{state}"), Some(ticks), ticks_per_second);
    }
    for resource in ["cpu", "io"] {
        let text = read_file(&format!("/proc/pressure/{resource}"));
        let total_us = text.split_whitespace().find_map(|word| word.strip_prefix("total="));
        add_counter(format!("stalled_share.{resource}"), total_us, 1e6);
    }
    let device = fs::metadata(path).map_or(0, |metadata| metadata.dev());
    let disk = read_file(&format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)));
    add_counter(
        "disk_busy_share".to_owned(),
        disk.split_whitespace().nth(DISK_BUSY_FIELD_INDEX),
        1e3,
    );
    let tables = read_file("/proc/net/snmp") + &read_file("/proc/net/netstat");
    for (name, column, divisor) in [
        ("received_mbit_s", "InOctets", BYTES_PER_MBIT),
        ("sent_mbit_s", "OutOctets", BYTES_PER_MBIT),
        ("retransmits_per_s", "RetransSegs", 1.0),
    ] {
        add_counter(name.to_owned(), find_column_value(&tables, column), divisor);
    }
    counters
}

pub(super) fn summarize_machine(counters: &HostCounters, core_count: usize) -> MachineUsage {
    let get_cpu_s = |state| counters.get(&format!("cores.{state}")).copied().unwrap_or(0.0);
    MachineUsage {
        core_count,
        cpu_s: ["user", "nice", "system", "irq", "softirq"].into_iter().map(get_cpu_s).sum(),
        stolen_s: get_cpu_s("steal"),
        core_wait_s: counters.get("stalled_share.cpu").copied(),
        disk_busy_s: counters.get("disk_busy_share").copied(),
    }
}

/// In `tables`, each line of column names precedes a line of values.
fn find_column_value<'a>(tables: &'a str, column: &str) -> Option<&'a str> {
    tables.lines().zip(tables.lines().skip(1)).find_map(|(names, values)| {
        values.split_whitespace().nth(names.split_whitespace().position(|name| name == column)?)
    })
}
