//! Runs every scenario on both transports, alternately and in new processes, and prints each
//! figure's values in ascending order. It needs a limit of 4,100 open files.

mod encodings;
mod messages;
mod protobuf;
mod scenarios;
mod server;
mod transport;

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

use crate::messages::{CHECK, RESTORE};
use crate::scenarios::Scenario;
use crate::transport::Transport;

const RUN_COUNT: usize = 5;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (transport, scenario, parameter) =
        match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
            [] => return run_all_scenarios(),
            ["encodings"] => return encodings::compare_encodings(),
            ["Frames", scenario, parameter] => (Transport::Frames, scenario, parameter),
            ["Grpc", scenario, parameter] => (Transport::Grpc, scenario, parameter),
            _ => {
                bail!("expected no arguments, `encodings`, or `Frames|Grpc SCENARIO check|restore`")
            }
        };
    match (scenario, parameter) {
        ("server", root_key) => server::run_server(transport, root_key).await,
        (_, "check") => Scenario::run(scenario, transport, CHECK).await,
        (_, "restore") => Scenario::run(scenario, transport, RESTORE).await,
        _ => bail!("unknown workload {parameter:?}"),
    }
}

fn run_all_scenarios() -> Result<()> {
    let mut figures = BTreeMap::<String, Vec<f64>>::new();
    let mut run_child = |arguments: &[&str]| {
        let output = Command::new(std::env::current_exe()?).args(arguments).output()?;
        ensure!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        for line in String::from_utf8(output.stdout)?.lines() {
            let (name, value) = line.split_once(' ').context("expected NAME VALUE")?;
            let key = format!("{} {name} {}", arguments[1..].join(" "), arguments[0]);
            figures.entry(key).or_default().push(value.parse()?);
        }
        Ok(())
    };
    for _ in 0..RUN_COUNT {
        run_child(&["encodings"])?;
        for scenario in ["connect", "warm", "memory", "wire"] {
            for workload in [CHECK, RESTORE] {
                run_child(&["Frames", scenario, workload.name])?;
                run_child(&["Grpc", scenario, workload.name])?;
            }
        }
    }
    for (name, mut values) in figures {
        values.sort_by(f64::total_cmp);
        println!("{name:52} {values:?}");
    }
    Ok(())
}
