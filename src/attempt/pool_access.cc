#include "attempt/pool_access.h"

#include "attempt/store_controller.h"

namespace deed {

std::shared_ptr<StoreController> CreateStoreController(Runtime& runtime) {
  return std::make_shared<StoreController>(runtime);
}

}  // namespace deed
