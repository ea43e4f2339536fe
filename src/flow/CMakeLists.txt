# This layer has only headers.
