#include "tests/simulation/model_server.h"

#include <csignal>
#include <utility>

#include "base/hash.h"
#include "base/overloaded.h"

namespace understudy::simulation {
namespace {

constexpr Duration kTimerInterval = 250ms;
constexpr uint16_t kOneHostRequestIn = 4;
constexpr uint64_t kBytesPerLoad = 64;

uint64_t stirred(uint64_t state, uint64_t value) {
  return (state ^ value) * 6364136223846793005 + 1442695040888963407;
}

}  // namespace

uint8_t ModelServer::stir(uint64_t value) {
  state_ = stirred(state_, value);
  return state_ >> 56;
}

runtime::Ran ModelServer::run(const runtime::Run& run, std::vector<Poison>& poisons) {
  const auto& [index, payload, kills] = run;
  INVARIANT(index == digest_.index + 1);
  const auto entry = payload.empty() ? runtime::Entry{} : decode<runtime::Entry>(payload);
  runtime::Ran ran;
  kills_ = kills;
  std::erase_if(kills_, [&](const runtime::Kill& kill) { return kill.from.entry > run.index; });
  poisons_ = &poisons;
  writes_.clear();
  ++turn_;
  turn_bytes_ = {0};
  if (entry.find<runtime::Switch>()) {
    digest_.index = index;
    describe(ran);
    return ran;
  }
  for (const runtime::Kill& kill : kills) {
    if (kill.from.entry == index) lost_.insert(kill.lost.value.begin(), kill.lost.value.end());
  }
  carry_out_kills(0);
  for (const runtime::Control& control : entry.controls) apply(control, ran);
  const tcp::Streams::Changes changes = streams_.apply(payload.share(entry.network));
  for (const auto& change : changes.streams) serve(change.id);
  for (const auto& dial : changes.dials) {
    if (dial.error == 0) accept(dial.id, ran);
  }
  while (const auto id = alive_ ? streams_.accept(kServerEndpoint.port) : std::nullopt) {
    accept(*id, ran);
  }
  while (const tcp::Streams::Changes* revealed = streams_.begin_turn(turn_ + 1)) {
    ++turn_;
    turn_bytes_.push_back(0);
    for (const auto& change : revealed->streams) serve(change.id);
  }
  if (std::exchange(doomed_, false) && alive_) {
    ran.exit_status = SIGSEGV;
    ran.requests.clear();
    end();
  }
  carry_out_kills(++moment_);
  if (std::exchange(was_killed_, false) && !alive_) ran.exit_status = SIGKILL;
  std::erase_if(ran.requests, [this](const auto& asked) { return !requests_.contains(asked.id); });
  if (busy_ > 0) --busy_;
  if (alive_ && entry.monotonic_time >= next_timer_) {
    next_timer_ = entry.monotonic_time + kTimerInterval;
    busy_ = stir(entry.real_time.count()) % 3;
  }
  ran.wanted = std::exchange(wanted_, {});
  ran.actions = streams_.take_actions();
  digest_ = {index, hash_of(ran.actions.encoded, digest_.digest ^ state_)};
  for (const ByteView output : ran.actions.outputs)
    digest_.digest = hash_of(output, digest_.digest);
  describe(ran);
  return ran;
}

void ModelServer::apply(const runtime::Control& control, runtime::Ran& ran) {
  std::visit(Overloaded{
                 [&](const runtime::Start& start) {
                   end();
                   alive_ = true;
                   stir(start.seed[0]);
                   streams_.listen(kServerEndpoint.port);
                 },
                 [&](const runtime::HostAnswer& answer) {
                   const auto request = requests_.extract(answer.request);
                   if (!request) return;
                   stir(hash_of(answer.answer));
                   Session& session = sessions_.at(request.mapped());
                   reply(request.mapped(), session, Bytes{kGreetingByte});
                   serve(request.mapped());
                 },
                 [&](const runtime::Loaded& loaded) { take_loaded(loaded); },
                 [&](const runtime::Signal&) { doomed_ = true; },
                 [&](const runtime::Stop&) { doomed_ = alive_; },
                 [&](const runtime::Retire&) {
                   was_killed_ |= alive_;
                   end();
                 },
                 [&](const runtime::ToJob& message) { run_job(message, ran); },
                 [&](const tcp::Round& round) { streams_.begin_round(round); },
                 [](const auto&) {},
             },
             control);
}

void ModelServer::run_job(const runtime::ToJob& message, runtime::Ran& ran) {
  if (message.job == kSpinningJob &&
      !std::ranges::count(kills_, kSpinningJob, &runtime::Kill::process)) {
    throw Spinning{moment_};
  }
  stir(message.job);
  if (message.job > kDiallingJob + last_dialled_) {
    last_dialled_ = message.job - kDiallingJob;
    streams_.dial({{kServerEndpoint.address, 50000}, {kClientAddress, last_dialled_}},
                  state_ >> 32);
  }
  ran.job_replies.push_back({.job = message.job, .input_taken = digest_.index + 1});
  if (message.job != kReadingJob || spoiled_ == 0) return;
  stir(spoiled_);
  ran.job_replies.back().status = 1;
}

void ModelServer::end() {
  spoiled_ = secret_ = 0;
  for (const auto& [id, session] : std::exchange(sessions_, {})) streams_.abort(id);
  streams_.unlisten(kServerEndpoint.port);
  requests_.clear();
  alive_ = false;
  busy_ = 0;
  stir(0);
}

void ModelServer::carry_out_kills(uint64_t moment) {
  for (const runtime::Kill& kill : kills_) {
    if (runtime::Point{digest_.index + 1, moment} < kill.from || !alive_) continue;
    if (kill.process == runtime::kWholeServer) {
      was_killed_ = true;
      return end();
    }
    const auto victim = std::ranges::find(sessions_, kill.process,
                                          [](const auto& one) { return one.second.client_port; });
    if (victim == sessions_.end()) continue;
    stir(victim->first);
    streams_.abort(victim->first);
    std::erase_if(requests_, [&](const auto& request) { return request.second == victim->first; });
    sessions_.erase(victim);
  }
}

int32_t ModelServer::largest_process() const {
  const auto largest =
      std::ranges::max_element(sessions_, {}, [](const auto& one) { return one.second.consumed; });
  return largest == sessions_.end() ? 0 : largest->second.client_port;
}

bool ModelServer::has_session(uint16_t client_port) const {
  return std::ranges::any_of(
      sessions_, [&](const auto& one) { return one.second.client_port == client_port; });
}

void ModelServer::expose(Poison::Strikes when, std::vector<Poison>& poisons) const {
  for (const auto& [id, session] : sessions_) {
    for (Poison& poison : poisons) {
      if (poison.spend(when, session.client_port, 0, session.consumed)) throw Poisoned{};
    }
  }
}

void ModelServer::accept(tcp::StreamId id, runtime::Ran& ran) {
  Session& session = sessions_[id] = {streams_.peer(id).port};
  if (session.client_port % kOneHostRequestIn == 0) {
    ran.requests.push_back({next_request_, encode(digest_.index + 1)});
    requests_[next_request_++] = id;
  } else {
    reply(id, session, Bytes{kGreetingByte});
  }
  serve(id);
}

void ModelServer::serve(tcp::StreamId id) {
  carry_out_kills(++moment_);
  const auto found = sessions_.find(id);
  if (found == sessions_.end()) return;
  Session& session = found->second;
  tcp::Streams::Status status = streams_.status(id);
  if (!session.greeted || (status.unread > 0 && parks(id, session))) return;
  Bytes request(std::min(status.unread, status.room / kReplyBytesPerByte));
  for (Poison& poison : *poisons_) {
    if (poison.spend(Poison::Strikes::kRequest, session.client_port, session.consumed,
                     session.consumed + request.size())) {
      throw Poisoned{moment_, poison.hides ? session.client_port - 1 : session.client_port,
                     poison.crowds, poison.takes_replica, poison.is_silent};
    }
  }
  if (const volume::BlockName block = block_of(session.client_port); lost_.contains(block)) {
    stir(EIO);
  } else if (!request.empty() && unreadable.contains(block)) {
    throw block;
  }
  session.consumed += streams_.read(id, request);
  reply(id, session, request);
  status = streams_.status(id);
  if (!status.output_ended && !(status.input_ended && status.unread == 0)) return;
  writes_.push_back({session.client_port, session.written});
  streams_.close(id);
  sessions_.erase(found);
}

bool ModelServer::parks(tcp::StreamId id, const Session& session) {
  if (!is_cold_session(session.client_port) || session.consumed < session.loaded_to) {
    return false;
  }
  const volume::Portion portion{.object = id, .first = session.consumed, .count = kBytesPerLoad};
  if (parked_.emplace(portion, id).second) wanted_.push_back(portion);
  return true;
}

void ModelServer::take_loaded(const runtime::Loaded& loaded) {
  lost_.insert(loaded.lost.begin(), loaded.lost.end());
  for (const volume::BlockName& block : loaded.found) lost_.erase(block);
  for (const volume::Portion& portion : loaded.portions) {
    const auto parked = parked_.extract(portion);
    if (!parked || !sessions_.contains(parked.mapped())) continue;
    sessions_.at(parked.mapped()).loaded_to = portion.end();
    serve(parked.mapped());
  }
}

void ModelServer::reply(tcp::StreamId id, Session& session, ByteView request) {
  Bytes answer(request.size() * kReplyBytesPerByte);
  // In locals, since a store of a byte could change any member.
  uint64_t state = state_;
  uint8_t check = session.check;
  for (auto out = answer.begin(); const uint8_t byte : request) {
    state = stirred(state, byte);
    const uint8_t noise = state >> 56;
    check = next_check(check, noise);
    *out++ = byte;
    *out++ = noise;
    *out++ = check;
  }
  state_ = state;
  session.check = check;
  session.greeted = true;
  if (answer.empty()) return;
  writes_.push_back({session.client_port, session.written});
  session.written += answer.size();
  turn_bytes_.back() += std::ssize(request) + std::ssize(answer);
  streams_.write(id, answer);
}

void ModelServer::describe(runtime::Ran& ran) const {
  ran.digest = digest_;
  ran.runnable = busy_ > 0 || streams_.awaits_round();
  ran.last_turn = turn_;
  ran.server_alive = alive_;
  if (alive_) ran.next_timer = next_timer_;
}

ModelServer ModelServer::carried_over() const {
  ModelServer next;
  next.streams_ = tcp::Streams::without_server(Reader(streams_.describe()));
  next.digest_ = digest_;
  return next;
}

runtime::Ran ModelServer::restored() const {
  runtime::Ran ran{.actions = {SharedBytes(streams_.describe())}};
  describe(ran);
  for (const auto& [request, id] : requests_)
    ran.requests.push_back({request, encode(digest_.index)});
  for (const auto& [portion, id] : parked_) ran.wanted.push_back(portion);
  return ran;
}

}  // namespace understudy::simulation
