package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/skip2/go-qrcode"

	"lifeboat/internal/api/reply"
	"lifeboat/internal/control"
	"lifeboat/internal/server"
	"lifeboat/internal/wire"
)

// A link is an address, also drawn as a QR code.
type link struct {
	URL string `json:"url"`
	PNG []byte `json:"qr_png"`
}

func newLink(url string) (link, error) {
	const fourPixelsAModule = -4
	png, err := qrcode.Encode(url, qrcode.Medium, fourPixelsAModule)
	return link{URL: url, PNG: png}, err
}

// addresses gives what a phone scans to find this server, and to trust it.
func (a *api) addresses(w http.ResponseWriter, _ *http.Request) error {
	site, errSite := newLink(a.host.URL())
	authority, errAuthority := newLink(a.host.URL() + "/ca.crt")
	if err := cmp.Or(errSite, errAuthority); err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, map[string]link{"server": site, "authority": authority})
}

func (a *api) authority(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/x-x509-ca-cert")
	_, _ = w.Write(a.host.Folder().Identity.AuthorityPEM()) // a phone that has gone will ask again
}

// change makes one change to the server. The server's refusal is the caller's mistake.
func (a *api) change(r *http.Request, f func(*server.Server) error) error {
	var refusal error
	if err := a.do(r.Context(), func(s *server.Server) { refusal = f(s) }); err != nil {
		return err
	}
	if errors.Is(refusal, server.ErrNotStamping) {
		return reply.With(http.StatusServiceUnavailable, refusal)
	}
	return reply.With(http.StatusUnprocessableEntity, refusal)
}

func (a *api) invite(w http.ResponseWriter, r *http.Request) error {
	var in struct {
		Name, Ward string
		Override   bool
	}
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	var invitation wire.Invitation
	err := a.change(r, func(s *server.Server) (err error) {
		invitation, err = s.Invite(in.Name, in.Ward, in.Override)
		return err
	})
	if err != nil {
		return err
	}
	join, err := newLink(invitation.Link())
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusCreated, join)
}

func (a *api) revoke(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Phone string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if err := a.change(r, func(s *server.Server) error { return s.Revoke(in.Phone) }); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// writeOff takes a phone's name, or all the gaps that there are now.
func (a *api) writeOff(w http.ResponseWriter, r *http.Request) error {
	var in struct {
		Phone      string
		Gaps, Undo bool
	}
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if (in.Phone != "") == in.Gaps {
		return reply.Errorf(http.StatusBadRequest, `give either a "phone" or "gaps": true`)
	}
	err := a.change(r, func(s *server.Server) error {
		if in.Gaps {
			return s.WriteOffGap(control.EveryPosition(s), !in.Undo)
		}
		return s.WriteOffPhone(in.Phone, !in.Undo)
	})
	if err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
