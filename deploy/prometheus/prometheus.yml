# Scrapes the nodes of ../topology.toml. `cluster status --json` lists each node's cell and
# metrics_address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: freshledger
    static_configs:
      - labels: {cell: "0"}
        targets:
          - ledger-a1.example:7402
          - ledger-a2.example:7402
          - ledger-b1.example:7402
          - ledger-b2.example:7402
          - ledger-c1.example:7402
          # A warm spare or a learner belongs to its cell.
          - ledger-a3.example:7402
      # Gateways and empty spares have no cell. A claimed spare labels its replicas itself.
      - targets:
          - gateway-a1.example:7402
