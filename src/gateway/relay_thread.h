// A thread that carries some of the groups. A group's packets, links and core all stay on it, so
// a request passes through the gateway without waking a second thread.
#pragma once

#include <future>
#include <map>
#include <thread>

#include "base/polling.h"
#include "gateway/relay.h"
#include "gateway/starvation.h"

namespace understudy::gateway {

// Its methods are for the gateway's main thread, and wait until this one has acted.
class RelayThread {
 public:
  // `failed` is called on this thread, which carries nothing afterwards.
  RelayThread(const std::string& gateway_name, link::Keys keys, WriterPool& writers,
              SeatStore& seats, std::function<void(std::exception_ptr)> failed);
  ~RelayThread();

  void add(const config::Group& group, Tun tun, const std::shared_ptr<Bulletin>& bulletin);
  void configure(const config::Group& group, const fleet::Whereabouts& found,
                 size_t held_bytes_limit);
  // Returns its device, which takes tens of milliseconds to close.
  Fd remove(const std::string& group);
  void forget_what_clients_saw(const std::string& group);
  // This alone does not wait.
  void wake(const std::string& group);
  // For the groups that are configured from now on. See link::name_at().
  void greet_as(const std::string& name);
  void set_keys(const link::Keys& keys);
  std::vector<RelayStatus> status();

 private:
  template <class Task>
  auto call(Task task);
  void run();
  void turn();
  Instant watch_for_starvation(Instant now);

  EventLoop loop_;
  Poller poller_;
  link::Hub hub_;
  Relay::Home home_;
  std::map<std::string, Relay> relays_;
  const std::function<void(std::exception_ptr)> failed_;
  Starvation starvation_;
  Instant ticked_at_ = kNever;
  Duration worked_{};  // By then.
  bool stopping_ = false;
  std::jthread thread_;
};

}  // namespace understudy::gateway
