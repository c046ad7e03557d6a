// Package transport is what the hosts need of a connection. Package link gives it over TLS, link/pipe in memory,
// and the app over the browser's WebSocket. It imports no network code, so that the app's module stays small.
package transport

import "context"

// A Link carries whole messages between a phone and a server, or two phones.
type Link interface {
	// Binding ties the protocol's signed challenge to this connection. It is nil in a browser.
	Binding() []byte
	Read() ([]byte, error)
	// Write sends some messages together.
	Write(messages ...[]byte) error
	// Close ends any Read or Write that is under way. It does not wait, and may be called more than once.
	Close() error
}

// A Caller is a link that another device has opened to a phone. Until Admit is called, it may send only a little, and
// is closed after a short time.
type Caller interface {
	Link
	// Admit says that the caller has proved to be one of the site's phones.
	Admit()
}

// A Dialer opens a link to the server at url. It must give up by itself on a server that hangs.
type Dialer func(ctx context.Context, url string) (Link, error)
