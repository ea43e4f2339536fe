deed_add_test(sim deed_sim deed_sim_load)

# Each batch takes about 15 s on one core.
if(DEED_SANITIZERS)
  set(batch_size 30)
else()
  set(batch_size 500)
endif()
foreach(batch RANGE 7)
  math(EXPR first_seed "${batch} * ${batch_size} + 1")
  math(EXPR last_seed "${first_seed} + ${batch_size} - 1")
  add_test(NAME sim.seed_batch_${batch} COMMAND deed-sim --seeds ${first_seed}..${last_seed})
endforeach()

# The load scenarios take a few seconds each. Under the sanitizers, load_test.cc covers their code.
if(NOT DEED_SANITIZERS)
  set(scenario_file ${PROJECT_SOURCE_DIR}/sim/load/scenarios.toml)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scenario_file})
  file(STRINGS ${scenario_file} section_headers REGEX "^\\[.+\\]$")
  string(REGEX MATCHALL "[a-z0-9_]+" scenarios "${section_headers}")
  foreach(scenario ${scenarios})
    add_test(NAME load_sim.${scenario} COMMAND deed-load-sim ${scenario} --check)
  endforeach()
endif()
