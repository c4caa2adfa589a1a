#pragma once

// Access to the members of an aggregate without naming them. Boost.PFR would do this, but needs
// Boost 1.75.

#include <cstddef>
#include <cstdlib>
#include <type_traits>

#include <boost/preprocessor/repetition/enum_params.hpp>
#include <boost/preprocessor/repetition/repeat_from_to.hpp>

namespace mpdgram {

/// Converts to the type of any member, in order to count the members of an aggregate.
struct AnyMember {
  template <typename Member>
  operator Member() const {  // NOLINT(google-explicit-constructor)
    std::abort();
  }
};

template <typename Aggregate, typename... Members>
consteval std::size_t count_members() {
  if constexpr (requires { Aggregate{Members{}..., AnyMember{}}; }) {
    return count_members<Aggregate, Members..., AnyMember>();
  } else {
    return sizeof...(Members);
  }
}

/// Calls `visit` with each member of `aggregate`, in the order of their declarations.
template <typename Aggregate, typename Visitor>
void visit_members([[maybe_unused]] Aggregate& aggregate, Visitor&& visit) {
  constexpr std::size_t kCount = count_members<std::remove_const_t<Aggregate>>();
  static_assert(std::is_aggregate_v<Aggregate> && kCount <= 16, "expected 0 to 16 public members");
  [[maybe_unused]] const auto visit_all = [&](auto&... members) { (visit(members), ...); };
#define MPDGRAM_VISIT_MEMBERS(unused_depth, count, unused_data) \
  if constexpr (kCount == (count)) {                            \
    auto& [BOOST_PP_ENUM_PARAMS(count, member)] = aggregate;    \
    visit_all(BOOST_PP_ENUM_PARAMS(count, member));             \
  }
  BOOST_PP_REPEAT_FROM_TO(1, 17, MPDGRAM_VISIT_MEMBERS, ~)
#undef MPDGRAM_VISIT_MEMBERS
}

}  // namespace mpdgram
