//! Compiles the power-loss library, which the harness embeds and preloads into nodes.

use std::path::PathBuf;

const SOURCE: &str = "src/power_loss/preload.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let output_directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    let status = (cc::Build::new().opt_level(2).get_compiler().to_command())
        .args(["-shared", "-fPIC", "-pthread", SOURCE, "-ldl", "-o"])
        .arg(output_directory.join("power_loss.so"))
        .status()
        .expect("cannot run the C compiler");
    assert!(status.success(), "compiling {SOURCE} failed with {status}");
}
