//! The preloaded library, under shell commands whose durable effects are known.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use quorumsync_harness::power_loss::PowerLoss;
use quorumsync_harness::random::create_rng;

/// Runs each of `scripts` as a process in a directory where `file` durably holds "old", then cuts
/// the power. Returns the contents of `name` that result from many seeds.
fn collect_outcomes(scripts: &[&str], name: &str) -> Vec<String> {
    let run_scripts = |seed| {
        let directory = tempfile::tempdir().unwrap();
        let data_directory = directory.path().join("data");
        fs::create_dir(&data_directory).unwrap();
        fs::write(data_directory.join("file"), "old").unwrap();
        let power_loss = PowerLoss::create(&data_directory, directory.path()).unwrap();
        for script in scripts {
            let mut command = Command::new("sh");
            power_loss
                .preload_library(command.args(["-ec", script]).current_dir(&data_directory))
                .unwrap();
            assert!(command.status().unwrap().success(), "{script}");
        }
        power_loss.drop_volatile_writes(&mut create_rng(seed, "test")).unwrap();
        fs::read_to_string(data_directory.join(name)).unwrap_or("(absent)".into())
    };
    (0..32).map(run_scripts).collect::<BTreeSet<_>>().into_iter().collect()
}

#[test]
fn only_writes_after_the_last_fsync_can_be_lost() {
    let scripts = ["printf A >> file; sync file; printf B >> file"];
    assert_eq!(collect_outcomes(&scripts, "file"), ["oldA", "oldAB"]);
}

#[test]
fn writes_of_an_earlier_process_stay_volatile() {
    let scripts = ["printf N | dd of=file conv=notrunc status=none", "true"];
    assert_eq!(collect_outcomes(&scripts, "file"), ["Nld", "old"]);
}

#[test]
fn synchronous_write_does_not_cover_earlier_writes() {
    let script =
        "printf A >> file; printf B | dd of=file oflag=append,dsync conv=notrunc status=none";
    assert_eq!(collect_outcomes(&[script], "file"), ["old\0B", "oldAB"]);
}

#[test]
fn large_write_is_torn_at_a_sector() {
    let script = "dd if=/dev/zero of=file bs=8189 count=1 oflag=append conv=notrunc status=none";
    let sizes: Vec<_> = collect_outcomes(&[script], "file").iter().map(String::len).collect();
    assert!(sizes.len() > 2 && sizes[0] == 3, "{sizes:?}");
    assert!(sizes[1..].iter().all(|size| size % 512 == 0), "{sizes:?}");
}

#[test]
fn truncation_can_be_lost() {
    assert_eq!(collect_outcomes(&[": > file"], "file"), ["", "old"]);
}

#[test]
fn directory_entries_need_a_directory_fsync() {
    for (script, name, outcomes, durable_outcome) in [
        ("printf new > next; sync next", "next", ["(absent)", "new"], "new"),
        ("rm file", "file", ["(absent)", "old"], "(absent)"),
        ("printf new > next; sync next; mv next file", "file", ["new", "old"], "new"),
    ] {
        assert_eq!(collect_outcomes(&[script], name), outcomes, "{script}");
        assert_eq!(collect_outcomes(&[script, "sync ."], name), [durable_outcome], "{script}");
    }
}
