deed_add_test(sim deed_sim)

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

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS failed_seeds.txt)
file(STRINGS failed_seeds.txt failed_seeds REGEX "^[0-9]+$")
add_test(NAME sim.seeds_that_once_failed COMMAND deed-sim --seeds ${failed_seeds})
