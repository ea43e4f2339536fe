// Access to the elements of a request body that ignores none of them.
#pragma once

#include <initializer_list>
#include <pugixml.hpp>
#include <string>
#include <string_view>

#include "deed/status.h"

namespace deed {

// Fails unless each child element of `parent` has `repeated_name`, or is the only one with a name
// in `single_names`.
Status CheckChildElements(pugi::xml_node parent,
                          std::initializer_list<std::string_view> single_names,
                          std::string_view repeated_name = {});

// Returns an empty string for a missing element. Fails if `element` has child elements.
Result<std::string> GetElementText(pugi::xml_node element);

}  // namespace deed
