#include "log/protocol/standing.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace understudy::log {
namespace {

// Time for both peers' links to come up. A new era is safe without it, but needless.
constexpr int kSuspicionsBeforeNewEra = 4;
constexpr Epoch kMostEpochsSkipped = 9'999;

Epoch era_of(Epoch epoch) {
  return epoch - epoch % kEpochsPerEra;
}

// Leaves half an era or more for elections that no witness has heard of.
Epoch era_beyond(Epoch epoch) {
  return era_of(epoch + kEpochsPerEra / 2) + kEpochsPerEra;
}

}  // namespace

Standing::Standing(const Options& options, History& history, const Peers& peers,
                   const Delivery& delivery)
    : options_(options),
      history_(history),
      peers_(peers),
      delivery_(delivery),
      gateways_(options.gateways),
      gateways_lineages_(options.gateways),
      lineage_(options.lineage.at(history.epoch())),
      memo_{.lost = options.memo.lost} {}

void Standing::set_gateways(size_t count) {
  gateways_.assign(count, std::nullopt);
  gateways_lineages_.assign(count, {});
}

void Standing::set_gateway(size_t gateway, const std::optional<GatewayReport>& report,
                           const Lineage& lineage) {
  gateways_.at(gateway) = report;
  gateways_lineages_.at(gateway) = lineage;
  note_losses();
}

std::vector<Allegiance> Standing::allegiances_of_gateways() const {
  std::vector<Allegiance> all;
  for (size_t gateway = 0; gateway < gateways_.size(); ++gateway) {
    if (gateways_[gateway]) all.push_back({gateways_[gateway]->group, gateways_lineages_[gateway]});
  }
  return all;
}

bool Standing::is_ours(GroupId group, const Lineage& lineage) const {
  return group != 0 && group == history_.promise().group && !lineage_.is_foreign_to(lineage);
}

void Standing::follow_gateways() {
  for (size_t gateway = 0; gateway < gateways_.size(); ++gateway) {
    if (report_of(gateway)) follow(gateways_lineages_[gateway]);
  }
}

bool Standing::is_given_up(Position position) const {
  return position.epoch < age_of(history_.epoch());
}

// Every later leader holds a committed entry, and logs its own after it. A log that merely ends
// too soon is a matter for the floor.
bool Standing::has_lost(const GatewayReport& report) const {
  const Position seen = report.committed;
  if (seen.index == 0 || is_given_up(seen)) return false;
  if (history_.has_gone_on_without(seen)) return true;
  if (seen.index < history_.first_index() || seen.index > history_.last_index()) return false;
  const Base& own = history_.at(seen.index);
  return own.position == seen && own.chain != report.chain;
}

// The loss is over once the leader of a better log has replaced this one. Trimming only hides it.
void Standing::note_losses() {
  if (memo_.lost) {
    const Position seen = memo_.lost->committed;
    const bool is_hidden = seen.index < history_.first_index() && !is_given_up(seen) &&
                           history_.resets() == resets_at_loss_;
    if (!is_hidden && !has_lost(*memo_.lost)) memo_.lost.reset();
  }
  for (size_t gateway = 0; gateway < gateways_.size(); ++gateway) {
    const GatewayReport* report = report_of(gateway);
    if (report && has_lost(*report)) memo_.lost = *report;
  }
  resets_at_loss_ = history_.resets();
}

void Standing::found() {
  recover({});
}

void Standing::trust(const Trust& trust) {
  lineage_.begin({age_of(trust.epoch), trust.id});
  vouched_era_ = std::max(vouched_era_, trust.epoch);
  wanted_era_ = 0;
  Position best = trust.floor;
  for (const Peer& peer : peers_) {
    if (in_group(peer)) best = std::max(best, peer.status.last);
  }
  recover(best);
}

void Standing::doubt_log() {
  recovered_ = false;
  Promise promise = history_.promise();
  promise.incomplete = true;
  history_.set_promise(promise);
}

void Standing::seal() {
  const Peer* keeper = nullptr;
  for (const Peer& peer : peers_) {
    if (in_group(peer) && (!keeper || peer.last_heard > keeper->last_heard)) keeper = &peer;
  }
  if (keeper && counts()) memo_.seal = {options_.incarnation, history_.epoch(), keeper->slot};
}

void Standing::begin_to_lead() {
  INVARIANT(may_stand());
  const Position last = history_.last().position;
  const bool goes_on = reign_ && reign_->last_epoch == last.epoch;
  reign_ = {history_.epoch(), goes_on ? reign_->inherited : last};
}

bool Standing::in_group(const Peer& peer) const {
  return peer.connected && peer.group != 0 && peer.group == history_.promise().group;
}

bool Standing::is_witness(const Peer& peer) const {
  return in_group(peer) && peer.status.witness;
}

// The founder's peers begin empty, and become witnesses only once it counts. If it restarts before
// that, it is enough that none of the three has heard of an election.
bool Standing::awaits_first_election(const Peer& peer) const {
  return in_group(peer) && peer.epoch == 0 && history_.epoch() == 0 && delivery_.has_state() &&
         history_.promise().is_whole();
}

bool Standing::is_whole(const Peer& peer) const {
  return is_witness(peer) && peer.status.whole;
}

const GatewayReport* Standing::report_of(size_t gateway) const {
  const auto& report = gateways_[gateway];
  return report && is_ours(report->group, gateways_lineages_[gateway]) ? &*report : nullptr;
}

size_t Standing::gateway_witnesses() const {
  size_t count = 0;
  for (size_t gateway = 0; gateway < gateways_.size(); ++gateway) {
    if (report_of(gateway) && report_of(gateway)->witness) ++count;
  }
  return count;
}

bool Standing::every_gateway_is_witness() const {
  return !gateways_.empty() && gateway_witnesses() == gateways_.size();
}

Position Standing::gateways_committed() const {
  Position highest;
  for (size_t gateway = 0; gateway < gateways_.size(); ++gateway) {
    if (const auto* report = report_of(gateway)) highest = std::max(highest, report->committed);
  }
  return is_given_up(highest) ? Position{} : highest;
}

Epoch Standing::highest_era_on_two_disks() const {
  Epoch highest = 0;
  for (const Peer& peer : peers_) {
    if (in_group(peer)) highest = std::max(highest, peer.status.durable_epoch);
  }
  return era_of(std::min(highest, history_.durable_promise().epoch));
}

Epoch Standing::required_epoch(bool has_leader) const {
  Epoch required = 0;
  for (size_t gateway = 0; gateway < gateways_.size(); ++gateway) {
    if (const auto* report = report_of(gateway)) required = std::max(required, report->epoch);
  }
  // A peer that merely cannot reach a healthy leader must not depose it.
  for (const Peer& peer : peers_) {
    if (in_group(peer) && !has_leader) required = std::max(required, peer.status.wanted_epoch);
  }
  // An era's second epoch is named only once two disks hold the era. A gateway that reports it
  // cannot restart and get a lease without learning of the era again.
  if (wanted_era_ != 0 && highest_era_on_two_disks() >= wanted_era_) {
    required = std::max(required, wanted_era_ + 1);
  }
  return required;
}

void Standing::update(bool has_leader, Instant now) {
  note_losses();
  watch_leader(has_leader, now);
  hear_keeper();
  hear_peers(now);
  hear_gateways(has_leader, now);
  const Position floor = std::max(history_.promise().floor, gateways_committed());
  if (floor <= history_.durable_position()) {
    set_floor({});
  } else if (floor > history_.last().position) {
    set_floor(floor);
  }
  assert_rules();
}

void Standing::assert_rules() const {
  const Promise& promise = history_.promise();
  // Only witnesses make up for a lost log, and only a member of a group has any.
  INVARIANT(!recovered_ || (promise.group != 0 && !promise.incomplete));
  INVARIANT(!recovered_ || (!awaits_gateways_ && waiting_until_ == kNever));
  // No vote goes to a log that lacks what a client may have seen.
  INVARIANT(vote_threshold() >= gateways_committed());
  INVARIANT(vouched_era_ == era_of(vouched_era_) && wanted_era_ == era_of(wanted_era_));
  // It opens an era only with every gateway's word.
  INVARIANT(wanted_era_ == 0 || every_gateway_is_witness());
}

void Standing::watch_leader(bool has_leader, Instant now) {
  const Position last = history_.last().position;
  if (!has_leader) return led_from_.reset();
  if (!led_from_ || led_from_->first != last) led_from_ = {last, now};
  if (now >= led_from_->second + options_.longest_suspicion) left_at_ = last;
}

void Standing::hear_peers(Instant now) {
  bool both_testify = true;
  bool both_count = true;
  Position held = history_.promise().floor;
  Epoch on_every_disk = history_.durable_promise().epoch;
  for (const Peer& peer : peers_) {
    both_testify = both_testify && (is_witness(peer) || awaits_first_election(peer));
    both_count = both_count && peer.status.counts;
    held = std::max(held, peer.status.held);
    on_every_disk = std::min(on_every_disk, in_group(peer) ? peer.status.durable_epoch : 0);
    if (!in_group(peer) || !peer.status.counts) continue;
    vouched_era_ = std::max(vouched_era_, era_of(peer.epoch));
    // Only the founder has state before the first election, which it alone can win.
    if (!recovered_ && peer.epoch == 0 && peer.status.has_state) recover(peer.status.held);
  }
  vouched_era_ = std::max(vouched_era_, era_of(on_every_disk));
  awaits_gateways_ = false;
  waiting_until_ = kNever;
  time_the_network(now);
  if (recovered_ || !both_testify) return;
  both_count ? recover(held) : wait_for_gateways(held, now);
}

// A break may be the network's, and so begins the wait for gateways again. But if one peer was
// heard throughout, and the other turns out to have restarted, it only interrupts that.
void Standing::time_the_network(Instant now) {
  std::array<Incarnation, kReplicas> heard{};
  size_t witnesses = 0;
  for (const Peer& peer : peers_) {
    heard.at(peer.slot) = peer.incarnation;
    if (is_witness(peer) || awaits_first_election(peer)) ++witnesses;
  }
  const bool both = witnesses == kReplicas - 1;
  const Instant before = std::exchange(peers_heard_at_, both ? now : kNever);
  if (witnesses == 0) peers_heard_for_ = 0ns;
  if (!both) return;
  const bool one_restarted = std::exchange(peers_heard_, heard) != heard;
  if (before != kNever) {
    peers_heard_for_ += now - before;
  } else if (!one_restarted) {
    peers_heard_for_ = 0ns;
  }
}

// The disk may have been put back to its seal. But an incarnation that counted in between either
// met the keeper, or had every gateway fence off the seal's era.
void Standing::hear_keeper() {
  const std::optional<Seal>& seal = options_.memo.seal;
  if (recovered_ || !seal || seal->keeper == options_.slot || history_.promise().incomplete) return;
  const Peer& keeper = peers_[seal->keeper];
  if (!in_group(keeper) || keeper.status.previous != seal->incarnation) return;
  if (gateway_witnesses() == 0 || era_of(history_.epoch()) > era_of(seal->epoch)) return;
  vouched_era_ = std::max(vouched_era_, era_of(seal->epoch));
  recover(history_.promise().floor);
}

// Waiting for ever would let a dead gateway keep the group down after a power loss. But beside a
// disk that is known to be lost, one old one is enough to lose an entry, so some gateway must
// vouch.
void Standing::wait_for_gateways(Position held, Instant now) {
  if (std::ranges::all_of(gateways_, [](const auto& report) { return report.has_value(); })) {
    return take_the_disks_word(held);
  }
  awaits_gateways_ = true;
  if (history_.promise().incomplete && gateway_witnesses() == 0) return;
  waiting_until_ = now + options_.gateway_patience - peers_heard_for_;
  if (now < waiting_until_) return;
  // Old disks would win the same epochs again, which only the checksums could then tell apart.
  least_epoch_ = history_.epoch() + 1 + options_.incarnation % kMostEpochsSkipped;
  take_the_disks_word(held);
}

void Standing::take_the_disks_word(Position held) {
  took_the_disks_word_ = !every_gateway_is_witness();
  recover(held);
}

// A floor taken from a peer may name entries that were never committed and are now gone.
bool Standing::floor_is_out_of_reach() const {
  const Position floor = history_.promise().floor;
  return floor > history_.last().position &&
         std::none_of(peers_.begin(), peers_.end(), [&](const Peer& peer) {
           return in_group(peer) && peer.status.last >= floor;
         });
}

// A command may have been answered once all three disks held its entry, unknown to any gateway. So
// one of the two logs must be whole.
bool Standing::has_peer_to_go_on_with() const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    return history_.promise().is_whole() ? in_group(peer) : is_whole(peer);
  });
}

Position Standing::held_by_whole_peers() const {
  Position highest;
  for (const Peer& peer : peers_) {
    if (is_whole(peer)) highest = std::max(highest, std::min(peer.status.held, peer.status.last));
  }
  return highest;
}

void Standing::hear_gateways(bool has_leader, Instant now) {
  const Position floor = history_.promise().floor;
  const bool is_never_sent = left_at_ == history_.last().position && floor > left_at_;
  const bool would_help = !is_vouched_for() || ((floor_is_out_of_reach() || is_never_sent) &&
                                                gateways_committed() < floor);
  if (has_leader || !would_help || !has_peer_to_go_on_with() || !every_gateway_is_witness()) {
    wanted_era_ = 0;
    asking_at_ = kNever;
    return;
  }
  if (wanted_era_ == 0) {
    wanted_era_ = era_beyond(history_.epoch());
    asking_at_ = now + (kSuspicionsBeforeNewEra + options_.slot) * options_.suspicion;
  }
  if (now >= asking_at_) asking_at_ = kNever;
  const auto has_fenced = [&](const auto& report) { return report->epoch > wanted_era_; };
  if (!std::all_of(gateways_.begin(), gateways_.end(), has_fenced)) return;
  if (!options_.vote_note_is_stored()) return;
  vouched_era_ = std::max(vouched_era_, wanted_era_);
  const Position owed = history_.promise().is_whole() ? Position{} : held_by_whole_peers();
  recover(std::max(gateways_committed(), owed));
  left_at_.reset();
  wanted_era_ = 0;
  asking_at_ = now;
}

void Standing::recover(Position floor) {
  recovered_ = true;
  awaits_gateways_ = false;
  waiting_until_ = kNever;
  Promise promise = history_.promise();
  promise.floor = floor > history_.durable_position() ? floor : Position{};
  promise.borrowed = !promise.is_whole() && promise.floor != Position{};
  promise.incomplete = false;
  history_.set_promise(promise);
}

void Standing::set_floor(Position floor) {
  Promise promise = history_.promise();
  promise.borrowed &= promise.floor > history_.durable_position();
  promise.floor = floor;
  history_.set_promise(promise);
}

bool Standing::is_vouched_for() const {
  return recovered_ && era_of(history_.epoch()) <= vouched_era_;
}

bool Standing::counts() const {
  return is_vouched_for() && !memo_.lost;
}

Position Standing::vote_threshold() const {
  return std::max(history_.last().position, history_.promise().floor);
}

// A leader whose log joins no checkpoint could serve nobody. Worse, it could replace entries that
// the only checkpoint left, on an absent replica, is built on.
bool Standing::state_is_within_reach() const {
  return delivery_.has_state() || std::any_of(peers_.begin(), peers_.end(), [&](const Peer& peer) {
           return in_group(peer) && peer.status.has_state &&
                  peer.status.last.index >= history_.first_index();
         });
}

bool Standing::may_stand() const {
  return counts() && history_.last_index() > 0 && history_.last().position >= vote_threshold() &&
         state_is_within_reach();
}

// A floor beyond this could stall the group for nothing. Entries that are only in memory may
// vanish. Those that this replica logged and never committed reach a client only through a later
// leader, who testifies for itself.
Position Standing::may_have_been_confirmed() const {
  const Position durable = history_.durable_position();
  if (!reign_ || reign_->last_epoch != history_.last().position.epoch) return durable;
  return std::min(durable, std::max(history_.at(history_.commit()).position, reign_->inherited));
}

void Standing::testify(Status& status) const {
  status.counts = counts();
  status.witness = history_.promise().group != 0 && !history_.promise().incomplete;
  status.whole = history_.promise().is_whole();
  status.held = std::max(may_have_been_confirmed(), history_.promise().floor);
  status.last = history_.last().position;
  // Its log ends late, but is worth less than any that has the entry.
  if (memo_.lost) status = {};
  status.durable_epoch = history_.durable_promise().epoch;
  status.lineage = {lineage_};
  status.wanted_epoch = asking_at_ == kNever ? wanted_era_ : 0;
}

std::string Standing::obstacle(bool has_leader) const {
  if (history_.promise().group == 0) {
    return "it is empty: run `understudy init` if the group is new";
  }
  if (!counts() && std::ranges::any_of(peers_, &Peer::is_foreign)) {
    return "its disk and a peer's are of different histories, since `trust` was used twice, on "
           "separate disks. Stop each replica whose history you give up, save what you need with "
           "`understudy export --state`, and empty its state folder";
  }
  if (memo_.lost) {
    return fmt::format(
        "clients may have seen entry {} of epoch {}, and the log has gone on without it: disks "
        "were emptied or put back. Bring back one that has it, or accept the loss with "
        "`understudy trust`",
        memo_.lost->committed.index, memo_.lost->committed.epoch);
  }
  if (waiting_until_ != kNever) return "it is waiting to hear from every gateway";
  if (awaits_gateways_) {
    return "its log was empty or damaged, and a peer has restarted too, so it is waiting to hear "
           "from every gateway. Bring them back, or accept the disks as they are with "
           "`understudy trust`";
  }
  const auto peers = std::count_if(peers_.begin(), peers_.end(),
                                   [&](const Peer& peer) { return is_witness(peer); });
  const bool meets_a_peer =
      std::ranges::any_of(peers_, [&](const Peer& peer) { return in_group(peer); });
  if (!counts() && meets_a_peer && !has_peer_to_go_on_with()) {
    return "it cannot yet be sure that its disk is current: its log was empty or damaged, and no "
           "peer within reach has a whole one. Bring one back, or accept the disks as they are "
           "with `understudy trust`";
  }
  if (!counts()) {
    return fmt::format(
        "it cannot yet be sure that its disk is current: that takes both peers, or one peer and "
        "every gateway, and {} of 2 peers and {} of {} gateways can vouch for it. Bring the others "
        "back, or accept the disks as they are with `understudy trust`",
        peers, gateway_witnesses(), gateways_.size());
  }
  const Position floor = history_.promise().floor;
  // A leader holds the entries of its own epoch, though a gateway's news of them may come first.
  if (!floor_is_out_of_reach() || (has_leader && floor.epoch == history_.epoch())) return {};
  return fmt::format(
      "clients may have seen entry {} of epoch {}, which no replica within reach holds. Bring the "
      "others back, or accept the loss with `understudy trust`",
      floor.index, floor.epoch);
}

}  // namespace understudy::log
