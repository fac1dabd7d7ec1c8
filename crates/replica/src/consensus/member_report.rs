//! The report that each member sends to each peer at least once in a heartbeat interval.

use freshledger_protocol::NodeId;

use super::Consensus;
use super::clock::ClockReading;
use super::frame::{MemberReport, PeerMessage};

impl Consensus {
    pub(super) fn request_reports(&mut self) {
        let request = self.context.clock_requests.create_request(self.context.now);
        self.broadcast(&PeerMessage::ReportRequest(request));
    }

    pub(super) fn answer_report_request(&mut self, from: NodeId, requested_at: ClockReading) {
        let (unix_ms, fitness) = (self.context.now.unix_ms, self.context.assess_fitness());
        let delays = self.context.delays.report.clone();
        let report = MemberReport { requested_at, unix_ms, fitness, delays };
        self.context.outbox.send(from, PeerMessage::Report(report));
    }

    pub(super) fn handle_member_report(&mut self, from: NodeId, report: MemberReport) {
        let context = &mut self.context;
        context.detector.record_fitness(from, report.fitness, context.tick);
        context.clock.record_sample(from, report.requested_at, report.unix_ms, context.now);
        context.update_clock();
        context.slow_members.record_report(from, report.delays, context.tick);
    }
}
