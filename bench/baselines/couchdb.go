package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"
)

type couchOptions struct {
	root                   string
	shards, batch, workers int
	gzip                   bool
}

// The node has no name, so Erlang opens no port of its own. CouchDB listens on loopback only.
const (
	erlangFlags = "+S %[1]d:%[1]d +SDcpu %[1]d:%[1]d +SDio 16 +sbwt none +sbwtdcpu none +sbwtdio none +Bd -noinput -sasl errlog_type error\n"
	couchConfig = `[couchdb]
database_dir = %[1]s/data
view_index_dir = %[1]s/data
[cluster]
n = 1
[chttpd]
bind_address = 127.0.0.1
port = %[2]s
[fabric]
request_timeout = 3600000
[smoosh]
db_channels =
view_channels =
[log]
writer = file
file = %[1]s/log
level = error
[admins]
bench = %[3]s
`
)

// A couch is a real CouchDB process, with one empty database.
type couch struct {
	base    *url.URL
	process *exec.Cmd
	dir     string
}

func startCouch(ctx context.Context, o couchOptions, cores int) (*couch, error) {
	if o.root == "" {
		return nil, errors.New("give -couchdb the folder that CouchDB is installed in")
	}
	host, err := freeAddress()
	if err != nil {
		return nil, err
	}
	password := rand.Text()
	c := &couch{base: &url.URL{Scheme: "http", Host: host, User: url.UserPassword("bench", password)}}
	c.dir, err = os.MkdirTemp("", "couch-")
	if err != nil {
		return nil, err
	}
	args := filepath.Join(c.dir, "vm.args")
	ini := filepath.Join(c.dir, "local.ini")
	c.process = exec.Command(filepath.Join(o.root, "bin", "couchdb"))
	c.process.Dir = c.dir
	c.process.Env = append(os.Environ(), "COUCHDB_ARGS_FILE="+args,
		"COUCHDB_INI_FILES="+filepath.Join(o.root, "etc", "default.ini")+" "+ini)
	err = errors.Join(
		os.WriteFile(args, fmt.Appendf(nil, erlangFlags, cores), 0o600),
		os.WriteFile(ini, fmt.Appendf(nil, couchConfig, c.dir, c.base.Port(), password), 0o600))
	if err == nil {
		err = c.process.Start()
	}
	if err == nil {
		err = c.create(ctx, o.shards)
	}
	if err != nil {
		c.stop()
		return nil, fmt.Errorf("starting CouchDB: %w", err)
	}
	return c, nil
}

func freeAddress() (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return l.Addr().String(), l.Close()
}

// create waits for the server, and makes a database that asks for no password, which spares it that work too.
func (c *couch) create(ctx context.Context, shards int) (err error) {
	for range 150 {
		_, err = c.admin(ctx, http.MethodPut, fmt.Sprint("/site?q=", shards), "")
		if err == nil {
			_, err = c.admin(ctx, http.MethodPut, "/site/_security", "{}")
			break
		}
		time.Sleep(200 * time.Millisecond)
	}
	return err
}

func (c *couch) admin(ctx context.Context, method, path, body string) ([]byte, error) {
	return call(ctx, http.DefaultClient, method, c.base.String()+path, nil, strings.NewReader(body))
}

func (c *couch) count(ctx context.Context) (int, error) {
	var info struct {
		Count int `json:"doc_count"`
	}
	reply, err := c.admin(ctx, http.MethodGet, "/site", "")
	if err == nil {
		err = json.Unmarshal(reply, &info)
	}
	return info.Count, err
}

// front is the proxy that a careful operator would add, since CouchDB does not compress its replies.
func (c *couch) front(gzip bool) http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(c.base)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, err error) {
		http.Error(w, err.Error(), http.StatusBadGateway)
	}
	if gzip {
		return gzhttp.GzipHandler(proxy)
	}
	return proxy
}

func (c *couch) stop() {
	if c.process.Process != nil {
		_, _ = c.process.Process.Kill(), c.process.Wait() // its data is about to go
	}
	_ = os.RemoveAll(c.dir)
}
