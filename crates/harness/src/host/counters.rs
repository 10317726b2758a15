//! The kernel's counters of a whole machine, which show the resource that limits it.

use std::collections::BTreeMap;
use std::fs;

use crate::scenario::BYTES_PER_MBIT;

/// The first fields of `/proc/stat`.
const CPU_STATES: [&str; 8] =
    ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];

/// Totals by name. The unit in a name is that of the increase per second.
pub type HostCounters = BTreeMap<String, f64>;

/// Omits what this kernel does not report.
pub(super) fn read_host_counters() -> HostCounters {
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

/// In `tables`, each line of column names precedes a line of values.
fn find_column_value<'a>(tables: &'a str, column: &str) -> Option<&'a str> {
    tables.lines().zip(tables.lines().skip(1)).find_map(|(names, values)| {
        values.split_whitespace().nth(names.split_whitespace().position(|name| name == column)?)
    })
}
