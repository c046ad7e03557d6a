// Package control is how commands reach the server that is running on a data folder.
//
// The server listens on a loopback port, and writes the port and two secrets to a file that only its owner can
// read. A command shows the first secret, and the server answers with the second. A socket file would do as well,
// but its path is limited to about 100 bytes, and many backup programs fail on a folder that has one.
package control

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/cases"
)

const (
	ticketFile   = "control"
	secretHeader = "Lifeboat-Secret"
	folderHeader = "Lifeboat-Folder"
	errorTrailer = "Lifeboat-Error"
)

// A ticket is all that a command needs to reach a server.
type ticket struct {
	Version int    `json:"version"`
	Address string `json:"address"`
	Ask     string `json:"ask"`
	Answer  string `json:"answer"`
}

// An Endpoint answers commands.
type Endpoint struct {
	dir    string
	ticket ticket
	routes *http.ServeMux
	server *http.Server
}

// Listen answers commands about the server whose folder is dir. Until Publish, only its own Client can reach it.
func Listen(dir string, backend Backend, index *cases.Index) (*Endpoint, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	e := &Endpoint{dir: dir, ticket: ticket{Version: 1, Address: listener.Addr().String(), Ask: rand.Text(), Answer: rand.Text()}}
	e.routes = routes(dir, backend, index)
	e.server = &http.Server{Handler: e.guard(bound.Readers(0, e.routes)), ReadHeaderTimeout: 10 * time.Second}
	go e.server.Serve(listener) //nolint:errcheck // it ends only when it is closed
	return e, nil
}

// Publish lets other processes find the endpoint through the folder. It writes over the last ticket in place, which
// needs no free space: a server that restarts on a full disk must still be able to say so.
func (e *Endpoint) Publish() error {
	text, err := json.Marshal(e.ticket)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(e.dir, ticketFile), text, 0o600)
}

// Client returns a client of this endpoint.
func (e *Endpoint) Client() *Client {
	return &Client{dir: e.dir, ticket: func() (ticket, error) { return e.ticket, nil }}
}

// Close ends all commands. It leaves the ticket, which a later server on the folder may already have replaced.
func (e *Endpoint) Close() error { return e.server.Close() }

func (e *Endpoint) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get(secretHeader)), []byte(e.ticket.Ask)) != 1 || !e.isMine(r.Header.Get(folderHeader)) {
			http.Error(w, "not this server's ticket", http.StatusForbidden)
			return
		}
		w.Header().Set(secretHeader, e.ticket.Answer)
		next.ServeHTTP(w, r)
	})
}

// isMine tells the server's folder from a copy of it, which has the same ticket.
func (e *Endpoint) isMine(escaped string) bool {
	dir, errPath := url.PathUnescape(escaped)
	theirs, errTheirs := os.Stat(dir)
	mine, errMine := os.Stat(e.dir)
	return errors.Join(errPath, errTheirs, errMine) == nil && os.SameFile(theirs, mine)
}
