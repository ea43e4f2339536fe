#include "attempt/pool_access.h"

#include "attempt/request_budgets.h"
#include "attempt/store_controller.h"

namespace deed {

std::shared_ptr<RequestBudgets> CreateRequestBudgets() {
  return std::make_shared<RequestBudgets>();
}

std::shared_ptr<StoreController> CreateStoreController(Runtime& runtime) {
  return std::make_shared<StoreController>(runtime);
}

}  // namespace deed
