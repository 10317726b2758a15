//! A slow disk below an unmodified binary, emulated by a preloaded library (`preload.c`).

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicI64, Ordering};

use rustix::time::{ClockId, clock_gettime};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/slow_disk.so"));

/// The fields of the library's `struct device`.
type DeviceState = [[u8; 8]; 5];

/// The emulated disk of one node. It starts without any delay.
pub struct SlowDisk {
    library_path: PathBuf,
    state_path: PathBuf,
    state_file: File,
    /// The library updates its fields one by one, so a read between two may give a lower total.
    max_busy_ns: AtomicI64,
}

pub struct DiskUsage {
    pub busy_s: f64,
    pub has_waiting_thread: bool,
}

impl SlowDisk {
    pub fn create(state_directory: &Path) -> io::Result<Self> {
        let state_directory = state_directory.canonicalize()?;
        let (library_path, state_path) =
            (state_directory.join("slow_disk.so"), state_directory.join("slow_disk.state"));
        fs::write(&library_path, LIBRARY)?;
        fs::write(&state_path, DeviceState::default().as_flattened())?;
        let state_file = File::options().read(true).write(true).open(&state_path)?;
        Ok(Self { library_path, state_path, state_file, max_busy_ns: AtomicI64::new(0) })
    }

    /// Puts the library in front of any other that `command` preloads.
    pub fn preload_library(&self, command: &mut Command) {
        let mut libraries = OsString::from(&self.library_path);
        if let Some((_, Some(others))) = command.get_envs().find(|&(name, _)| name == "LD_PRELOAD")
        {
            libraries.extend([":".as_ref(), others]);
        }
        command.env("LD_PRELOAD", libraries).env("SLOW_DISK_STATE_FILE", &self.state_path);
    }

    /// Takes effect at once, also on a running process. `None` means no limit or no delay.
    pub fn set_speed(&self, mb_s: Option<f64>, fsync_ms: Option<f64>) -> io::Result<()> {
        let fields = [mb_s.map(|mb_s| 1e9 / mb_s), fsync_ms.map(|fsync_ms| fsync_ms * 1e6)]
            .map(|nanoseconds| (nanoseconds.unwrap_or(0.0) as i64).to_ne_bytes());
        self.state_file.write_all_at(fields.as_flattened(), 0)
    }

    pub fn read_usage(&self) -> io::Result<DiskUsage> {
        let mut state = DeviceState::default();
        self.state_file.read_exact_at(state.as_flattened_mut(), 0)?;
        let [_, _, waiting_count, busy_ns, busy_until_ns] = state.map(i64::from_ne_bytes);
        let now = clock_gettime(ClockId::Monotonic);
        let queued_ns = (busy_until_ns - now.tv_sec * 1_000_000_000 - now.tv_nsec).max(0);
        self.max_busy_ns.fetch_max(busy_ns - queued_ns, Ordering::Relaxed);
        Ok(DiskUsage {
            busy_s: self.max_busy_ns.load(Ordering::Relaxed) as f64 / 1e9,
            has_waiting_thread: waiting_count > 0,
        })
    }
}
