package api

import (
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/control"
)

// orFromCopy lets a mirror answer a read too, from its own copy. Nothing comes while that is being read, so it holds no read.
func (a *api) orFromCopy(read func(*api, http.ResponseWriter, *http.Request) error) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if _, is := control.AsMirror(a.backend); !is {
			return read(a, w, r)
		}
		return control.WithRecords(r.Context(), a.backend, nil, func(held control.Backend, index *cases.Index) error {
			reader := newReader(held, index, a.log)
			reader.host, reader.lanes, reader.waits.whole = a.host, a.lanes, 0
			return read(reader, w, r)
		})
	}
}

func (a *api) setMirrorAddresses(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Addresses []string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	return a.act(w, r, func(s *server.Server) error { return control.SetMirrorAddressesOn(s, in.Addresses) })
}
