//! Compiles the libraries that the harness embeds and preloads into nodes.

use std::path::PathBuf;

fn main() {
    println!("cargo::rerun-if-changed=src/preload.h");
    let output_directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    for name in ["power_loss", "slow_disk"] {
        let source = format!("src/{name}/preload.c");
        println!("cargo::rerun-if-changed={source}");
        let status = (cc::Build::new().opt_level(2).get_compiler().to_command())
            .args(["-shared", "-fPIC", "-pthread", &source, "-ldl", "-o"])
            .arg(output_directory.join(format!("{name}.so")))
            .status()
            .expect("cannot run the C compiler");
        assert!(status.success(), "compiling {source} failed with {status}");
    }
}
