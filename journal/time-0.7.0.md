# Where the time goes: commits in one round trip
