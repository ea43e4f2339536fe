# The paths of calls from a caller to a leader. This directory has what all of them share.
#
#   writes/    Operations: Submitter and OperationSender at the caller, and Executor at the leader
#   packs/     The payloads that bypass their leader
#   claims/    The claims of operation ids outside their home
#   outcomes/  Waits and aborts, and the search for receipts
#   reads/     Resolves and listings
#   views/     Views, and the revisions of earlier times
deed_add_layer(routing deed_sharding)
file(GLOB job_sources CONFIGURE_DEPENDS */*.cc)
target_sources(deed_routing PRIVATE ${job_sources})
