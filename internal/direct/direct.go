// Package direct switches on a prototype in which a client sends its steps straight to the services. It is
// only for measuring: services publish their addresses as files, and a client does not check their names.
package direct

import "os"

// Dir is the folder, shared by all processes, that has the addresses. If it is empty, steps are relayed.
var Dir = os.Getenv("KEELWRIGHT_DIRECT")

// ServerName is what a client asks for when it dials any service.
const ServerName = "service"
