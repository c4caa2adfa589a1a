#include "takeover/lease/command_ledger.h"

#include <algorithm>

#include "takeover/stream/stream_sender.h"

namespace mpdgram::takeover {
namespace {

/// A status takes no further account once it has this many accounts and substreams.
constexpr std::size_t kMaxEntryCount = kMaxProgressCount / 4;

}  // namespace

CommandLedger::Account::Account(CommandLedger& ledger, std::uint64_t digest)
    : lease_id_digest(digest),
      stream(
          [&ledger, this](const Delivery& command) { ledger.handle_command_(lease_id, command); },
          [&ledger, this](std::uint64_t count, std::uint64_t /*miss_count*/) {
            ledger.handle_gap_(operator_name, count);
          }) {}

void CommandLedger::Account::record_progress(SubstreamId id, std::uint64_t expired_end,
                                             std::uint64_t end, TimePoint end_deadline) {
  SubstreamProgress& known = substreams[id];
  if (end > known.get_end()) {
    command_count += end - known.get_end();
    deadline = std::max(deadline.value_or(end_deadline), end_deadline);
  }
  end = std::max(end, known.get_end());
  expired_end =
      std::max({expired_end, known.expired_end, end - std::min<std::uint64_t>(end, UINT32_MAX)});
  known = {id, expired_end, static_cast<std::uint32_t>(end - expired_end),
           known.holder_start.value_or(0)};
}

void CommandLedger::Account::expire_commands(TimePoint now) {
  if (deadline.value_or(kNever) > now || has_unknown_start) {
    return;
  }
  deadline.reset();
  update_time = now;
  for (auto& [id, entry] : substreams) {
    entry = {id, entry.get_end(), 0, entry.holder_start};
    stream.handle_progress(now, {&entry, 1});
  }
}

LeaseProgress CommandLedger::Account::collect_progress() {
  LeaseProgress result{term.value_or(0), lease_id_digest, {}, has_unknown_start};
  visit_in_turn(substreams, substream_cursor, [&](SubstreamId /*id*/, const auto& entry) {
    result.progress.push_back(entry);
    return result.progress.size() < kMaxProgressCount;
  });
  return result;
}

CommandLedger::CommandLedger(InstanceId instance, CommandHandler handle_command,
                             GapHandler handle_gap)
    : instance_digest_(get_instance_digest(instance)),
      handle_command_(std::move(handle_command)),
      handle_gap_(std::move(handle_gap)),
      latest_(&accounts_.try_emplace(0, *this, 0).first->second) {}

void CommandLedger::inherit_lease(const StoredLease& lease) {
  change_lease(TimePoint::min(), lease, 0);
  latest_->stream.reset_stream({});
  latest_->has_unknown_start = latest_->is_restart_unreported = true;
}

void CommandLedger::change_lease(TimePoint now, const std::optional<StoredLease>& lease,
                                 std::uint32_t term) {
  latest_->stream.flush_datagrams(now);
  latest_->update_time = now;
  is_renewable_ = lease.has_value();
  if (lease) {
    latest_ = &find_or_add_account(lease->lease_id);
    latest_->operator_name = lease->operator_name;
    latest_->term = term;
  }
}

void CommandLedger::insert_command(TimePoint now, const Command& command, Delivery delivery,
                                   bool is_admitted) {
  Account& account = find_or_add_account(command.lease_id);
  account.record_progress(command.header.get_substream(), 0, command.header.index + 1,
                          delivery.deadline);
  report_restart(account, command.number);
  delivery.payload = command.payload;
  account.stream.insert_datagram(now, command.header, std::move(delivery));
  if (!is_admitted) {
    account.stream.flush_datagrams(now);
  }
}

void CommandLedger::handle_request(TimePoint now, const LeaseRequest& request) {
  const std::optional<CommandSummary>& summary = request.state.summary;
  // Only a supervisor sends commands without a lease.
  if (summary && request.is_supervisor && request.command_count > 0 && !request.name.empty()) {
    Account& account = find_or_add_account(summary->lease_id_digest);
    if (account.operator_name.empty()) {
      account.operator_name = request.name;
      if (account.substreams.empty() && summary->instance_digest != instance_digest_) {
        account.stream.reset_stream({});  // The previous process may have delivered them.
        account.is_restart_unreported = true;
        report_restart(account, request.command_count);
      }
    }
  }
  Account* const account = find_own_account(request);
  // Any key with the holder's name knows the digest, and must not make gaps of future commands.
  if (account == nullptr ||
      (account == latest_ && is_renewable_ && request.lease_id != account->lease_id)) {
    return;
  }
  account->update_time = now;
  if (std::exchange(account->has_unknown_start, false)) {
    for (const SubstreamProgress& entry : request.state.progress) {
      account->substreams[entry.substream].holder_start = entry.get_end();
    }
  }
  if (summary && summary->is_closure) {
    report_restart(*account, request.command_count);
  }
  for (const SubstreamProgress& entry : request.state.progress) {
    account->record_progress(entry.substream, entry.expired_end,
                             std::min(entry.get_end(), kMaxStreamIndex), now + kMaxLifetime);
  }
  account->stream.handle_progress(now, request.state.progress);
  if (summary && account->deadline && request.command_count >= account->command_count) {
    account->deadline = std::min(
        *account->deadline, now + std::min<Duration>(summary->remaining_lifetime, kMaxLifetime));
  }
  account->expire_commands(now);
}

void CommandLedger::report_restart(Account& account, std::uint64_t command_count) {
  if (std::exchange(account.is_restart_unreported, false) && command_count > 0) {
    handle_gap_(account.operator_name, 1);
  }
}

void CommandLedger::handle_tick(TimePoint now) {
  for (auto& [index, account] : accounts_) {
    account.expire_commands(now);
  }
}

std::uint64_t CommandLedger::confirm_closure(TimePoint now, const LeaseRequest& request) {
  if (!request.state.summary || !request.state.summary->is_closure) {
    return 0;
  }
  const Account* const account = find_own_account(request);
  // A supervisor's acquisition may still arrive for as long as its commands can.
  const bool is_open = account != nullptr && ((account == latest_ && is_renewable_) ||
                                              account->command_count < request.command_count ||
                                              (!account->term && account->deadline > now));
  return is_open ? 0 : request.state.summary->lease_id_digest;
}

std::vector<LeaseProgress> CommandLedger::collect_progress(TimePoint now) {
  std::vector<LeaseProgress> leases;
  const auto is_recent = [now](const Account& account) {
    return now < account.update_time + kProgressRetention && !account.substreams.empty();
  };
  if (is_renewable_ || is_recent(*latest_)) {
    leases.push_back(latest_->collect_progress());
  }
  std::size_t entry_count = 0;
  visit_in_turn(accounts_, account_cursor_, [&](std::uint64_t /*index*/, Account& account) {
    if (&account != latest_ && account.term && is_recent(account)) {
      entry_count += 1 + leases.emplace_back(account.collect_progress()).progress.size();
    }
    return entry_count < kMaxEntryCount;
  });
  return leases;
}

CommandLedger::Account* CommandLedger::find_account(std::uint64_t lease_id_digest) {
  if (latest_->lease_id_digest == lease_id_digest) {
    return latest_;
  }
  const auto entry = std::ranges::find(
      accounts_, lease_id_digest, [](const auto& item) { return item.second.lease_id_digest; });
  return entry != accounts_.end() ? &entry->second : nullptr;
}

CommandLedger::Account& CommandLedger::find_or_add_account(std::uint64_t lease_id_digest) {
  if (Account* const account = find_account(lease_id_digest)) {
    return *account;
  }
  const std::uint64_t index = accounts_.rbegin()->first + 1;
  if (accounts_.size() == kMaxLeaseCount) {
    accounts_.erase(std::ranges::find_if(
        accounts_, [this](const auto& entry) { return &entry.second != latest_; }));
  }
  return accounts_.try_emplace(index, *this, lease_id_digest).first->second;
}

CommandLedger::Account& CommandLedger::find_or_add_account(LeaseId lease_id) {
  if (latest_->term && latest_->lease_id == lease_id) {
    return *latest_;
  }
  Account& account = find_or_add_account(get_lease_id_digest(lease_id));
  account.lease_id = lease_id;
  return account;
}

CommandLedger::Account* CommandLedger::find_own_account(const LeaseRequest& request) {
  Account* account = is_renewable_ && request.lease_id == latest_->lease_id ? latest_ : nullptr;
  if (request.state.summary) {
    account = find_account(request.state.summary->lease_id_digest);
  }
  return account != nullptr && !request.name.empty() && account->operator_name == request.name
             ? account
             : nullptr;
}

}  // namespace mpdgram::takeover
