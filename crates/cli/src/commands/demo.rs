//! `demo`: the main job and its failure cases on a temporary cluster of real processes.
//!
//! Every printed result comes from the cluster, and an unexpected one fails the command.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use freshledger_client::{
    CheckResult, Client, ClientConfig, ClientOptions, Decision, Error, SavedCheck,
};
use freshledger_cluster::{
    CellReport, HostOptions, InitOptions, ReplacementReport, TemporaryCluster,
};
use freshledger_protocol::limits::CELL_SIZE;
use freshledger_protocol::{HostRole, Identifier, NodeId, Nonce, Principal, Role};
use freshledger_verifier::verify_file;

use super::check::describe_decision;
use crate::output::{Report, print_line};
use crate::values::parse_document;

/// Long enough that a busy machine does not fail a step that should succeed.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The step without a majority lasts this long.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Reached only by a defect or on a badly overloaded machine.
const HEALING_TIMEOUT: Duration = Duration::from_secs(180);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);

struct Demo {
    cluster: TemporaryCluster,
    user: Principal,
    revoked_document: Identifier,
    deleted_document: Identifier,
}

pub(crate) fn run_demo(is_json: bool) -> anyhow::Result<Report> {
    ensure!(!is_json, "demo has no --json output");
    print_line("1. Start 5 node processes in 3 zones, with 64 shards of 5 replicas.")?;
    let start = Instant::now();
    let demo = Demo {
        cluster: TemporaryCluster::start(std::env::current_exe()?, InitOptions::default())?,
        user: "user:alice".parse()?,
        revoked_document: parse_document("roadmap")?,
        deleted_document: parse_document("salaries")?,
    };
    print_result("every replica is active", start)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let writer = open_client(&ClientConfig::load(demo.cluster.client_config_path())?).await?;
        let app_config = ClientConfig::load(demo.cluster.reader_config_path())?;
        let old_proof = demo.grant_access(&writer, &app_config).await?;
        demo.revoke_access(&writer).await?;
        let (restored, nonce) = demo.restore_app_server(&app_config).await?;
        demo.replay_proof(&old_proof, nonce)?;
        demo.add_spares()?;
        demo.lose_zone(&restored).await?;
        demo.remove_majority(&restored).await
    })?;
    drop(demo);
    print_line("\nThe nodes are stopped and their files are removed.")?;
    Ok(Report::empty())
}

impl Demo {
    async fn grant_access(
        &self,
        writer: &Client,
        app_config: &ClientConfig,
    ) -> anyhow::Result<SavedCheck> {
        print_line("\n2. Grant access. An app server checks it, and is then backed up.")?;
        for document in [&self.revoked_document, &self.deleted_document] {
            let start = Instant::now();
            let shard = writer.grant(document, &self.user, Role::Editor).await?.shard;
            print_result(
                &format!("grant {document} {} editor: saved on shard {shard}", self.user),
                start,
            )?;
        }
        let app_server = open_client(app_config).await?;
        let start = Instant::now();
        let proof = app_server.check_with_proof(&self.revoked_document, &self.user).await?;
        self.print_check(
            &self.revoked_document,
            &proof.result,
            Decision::Allowed(Role::Editor),
            start,
        )?;
        app_server.fetch_heads().await?;
        app_server.flush().await?;
        Ok(proof)
    }

    async fn revoke_access(&self, writer: &Client) -> anyhow::Result<()> {
        print_line("\n3. After the backup, revoke one grant and delete the other document.")?;
        let Self { user, revoked_document, deleted_document, .. } = self;
        let start = Instant::now();
        let shard = writer.revoke(revoked_document, user).await?.shard;
        print_result(&format!("revoke {revoked_document} {user}: saved on shard {shard}"), start)?;
        let start = Instant::now();
        let shard = writer.delete(deleted_document).await?.shard;
        print_result(&format!("delete {deleted_document}: saved on shard {shard}"), start)
    }

    async fn restore_app_server(
        &self,
        app_config: &ClientConfig,
    ) -> anyhow::Result<(Client, Nonce)> {
        print_line("\n4. The app server is restored from its backup, and asks with a new nonce.")?;
        let documents = [&self.revoked_document, &self.deleted_document];
        let start = Instant::now();
        let client = open_client(app_config).await?;
        let restored = client.restore(&documents.map(|id| (id.clone(), self.user.clone()))).await;
        let head_count = restored.heads?.heads().len();
        print_result(&format!("{head_count} fresh heads extend the heads in the backup"), start)?;
        let results: Vec<_> = restored.checks.into_iter().collect::<Result<_, _>>()?;
        self.print_check(documents[0], &results[0], Decision::Denied, start)?;
        self.print_check(documents[1], &results[1], Decision::Deleted, start)?;
        Ok((client, results[0].nonce))
    }

    fn replay_proof(&self, old_proof: &SavedCheck, new_nonce: Nonce) -> anyhow::Result<()> {
        print_line("\n5. Replay the signed proof of access from step 2.")?;
        let verify_proof =
            |nonce| verify_file(&old_proof.to_json(), &self.cluster.root_key(), Some(nonce));
        let start = Instant::now();
        verify_proof(old_proof.result.nonce)?;
        print_result("for its own, old nonce: valid", start)?;
        let start = Instant::now();
        let Err(error) = verify_proof(new_nonce) else { bail!("the replayed proof was accepted") };
        print_result(&format!("for the new nonce: rejected: {error}"), start)
    }

    fn add_spares(&self) -> anyhow::Result<()> {
        print_line("\n6. Start 2 spares, which copy the data and follow the log.")?;
        for zone in ["b", "c"] {
            let start = Instant::now();
            let role = HostRole::Spare(Some(0));
            let options = HostOptions { zone: Some(zone.to_owned()), ..HostOptions::new(role) };
            let spare = self.cluster.add_host(&options, HEALING_TIMEOUT)?.id;
            self.cluster.start_hosts(&[spare], self.cluster.launcher(), HEALING_TIMEOUT)?;
            print_result(&format!("node {spare} in zone {zone} is ready"), start)?;
        }
        Ok(())
    }

    async fn lose_zone(&self, client: &Client) -> anyhow::Result<()> {
        print_line("\n7. Kill zone a, nodes 1 and 2. The other three are a majority.")?;
        let start = Instant::now();
        self.cluster.kill_nodes(&[NodeId(1), NodeId(2)])?;
        self.check_revocation(client).await?;

        print_line("\n8. Wait. The cell replaces silent voters by itself, without an operator.")?;
        let cell = self.wait_until_healed().await?;
        for ReplacementReport { retired, successor, epoch, .. } in &cell.replacements {
            print_line(&format!("   epoch {epoch}: node {successor} replaced node {retired}"))?;
        }
        print_result(&format!("{} voters are active again", cell.active_replica_count), start)?;

        print_line("\n9. Kill nodes 3 and 4. Every answer now needs both former spares to sign.")?;
        self.cluster.kill_nodes(&[NodeId(3), NodeId(4)])?;
        self.check_revocation(client).await
    }

    /// Only reads the nodes' status.
    async fn wait_until_healed(&self) -> anyhow::Result<CellReport> {
        let start = Instant::now();
        loop {
            let cell = self.cluster.get_status()?.cells.swap_remove(0);
            if cell.active_replica_count == CELL_SIZE {
                return Ok(cell);
            }
            ensure!(
                start.elapsed() < HEALING_TIMEOUT,
                "{} voters are active after {HEALING_TIMEOUT:?}; expected {CELL_SIZE}",
                cell.active_replica_count
            );
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
    }

    async fn remove_majority(&self, client: &Client) -> anyhow::Result<()> {
        print_line("\n10. Kill node 5. Without a majority, no answer can be proven fresh.")?;
        self.cluster.kill_node(NodeId(5))?;
        let Self { user, revoked_document, .. } = self;
        let start = Instant::now();
        match client.with_timeout(REFUSAL_TIMEOUT).check(revoked_document, user).await {
            Err(Error::Unavailable(_)) => {}
            result => bail!("expected a refusal, found {result:?}"),
        }
        print_result(&format!("check {revoked_document} {user}: refused, unavailable"), start)?;

        print_line("\n11. Restart node 5.")?;
        self.cluster.start_node(NodeId(5))?;
        self.check_revocation(client).await
    }

    async fn check_revocation(&self, client: &Client) -> anyhow::Result<()> {
        let start = Instant::now();
        let result = client.check(&self.revoked_document, &self.user).await?;
        self.print_check(&self.revoked_document, &result, Decision::Denied, start)
    }

    fn print_check(
        &self,
        document: &Identifier,
        result: &CheckResult,
        expected: Decision,
        start: Instant,
    ) -> anyhow::Result<()> {
        let decision = describe_decision(result.decision, Role::Viewer, false);
        print_result(&format!("check {document} {}: {decision}", self.user), start)?;
        ensure!(
            result.decision == expected,
            "expected {}",
            describe_decision(expected, Role::Viewer, false)
        );
        Ok(())
    }
}

async fn open_client(config: &ClientConfig) -> Result<Client, Error> {
    Client::open(config, ClientOptions { timeout: REQUEST_TIMEOUT, ..ClientOptions::default() })
        .await
}

fn print_result(text: &str, start: Instant) -> anyhow::Result<()> {
    print_line(&format!("   {text} [{:.1} ms]", start.elapsed().as_secs_f64() * 1e3)).map(drop)
}
