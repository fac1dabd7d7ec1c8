#!/usr/bin/env python3
"""Runs the steps of benchmarks/reference.py with the programs of the baseline, `a28d9e2`.

It takes the same arguments, and needs benchmarks/ in PYTHONPATH. The baseline's generator sends no
checks beside a herd and measures no floor, so the only comparable scenario is `no-checks`.
See journal/headline-of-the-release.md.
"""

import subprocess

from reference import WARMUP_SECONDS, Host, Scenario, main

# The baseline's generator cannot report that it has prepared its clients.
PREPARATION_SECONDS = 10


class BaselineHost(Host):
    def run_scenario(self, scenario: Scenario) -> None:
        if scenario.check_rate:
            raise ValueError(f"the baseline needs a check rate of 0, not {scenario.check_rate}")
        start_time = self.wait_for_hosts("prepared") + PREPARATION_SECONDS + WARMUP_SECONDS
        if not self.servers:
            output = self.parts_directory / f"{self.run_name}.{self.name}.json"
            options = f"""--clients={scenario.client_count} --write-rate={scenario.write_rate}
                --arrival-window={scenario.arrival_seconds}s --warmup={WARMUP_SECONDS}s
                --write-clients={scenario.fleet_client_count} --start-at={int(start_time)}"""
            subprocess.run([*self.build_command("herd"), *options.split(), f"--output={output}"])
            if output.exists() and not self.is_first:
                self.rendezvous.upload_part(output)
        self.wait_for_hosts("finished", 300)
        if self.is_first:
            self.save_reports()
        self.wait_for_hosts("reported", 400)


if __name__ == "__main__":
    main(BaselineHost)
