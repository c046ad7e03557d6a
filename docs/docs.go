// Package docs gives the program the one page of the manual that it hands out.
package docs

import _ "embed"

// Card is the page that says what to do when the server has died.
//
//go:embed guide/server-has-died.md
var Card []byte
