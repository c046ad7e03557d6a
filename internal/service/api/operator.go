package api

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/skip2/go-qrcode"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/operator/admission"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/web"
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

// An androidApp is where a phone gets the Android app, and the hash of what it should get.
type androidApp struct {
	Download link   `json:"download"`
	SHA256   string `json:"sha256"`
}

// addresses gives what a phone scans to find this server, to trust it, and to get the Android app if there is one.
func (a *api) addresses(w http.ResponseWriter, _ *http.Request) error {
	site, errSite := newLink(a.host.URL())
	authority, errAuthority := newLink(a.host.URL() + "/ca.crt")
	download, errDownload := newLink(a.host.URL() + "/" + web.APKName)
	if err := cmp.Or(errSite, errAuthority, errDownload); err != nil {
		return err
	}
	answer := map[string]any{"server": site, "authority": authority}
	if sum, err := web.APKHash(); err == nil {
		answer["android"] = androidApp{Download: download, SHA256: sum}
	}
	return reply.JSON(w, http.StatusOK, answer)
}

func (a *api) authority(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/x-x509-ca-cert")
	_, _ = w.Write(a.host.AuthorityPEM(r.Context())) // a phone that has gone will ask again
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

// act makes an operator's change. It answers 204 once that is safe on the phones, and otherwise 202 with what is pending.
func (a *api) act(w http.ResponseWriter, r *http.Request, f func(*server.Server) error) error {
	if err := a.change(r, f); err != nil {
		return err
	}
	return a.confirm(w, r)
}

// confirm answers once the acts so far are safe, or says what they still wait for.
func (a *api) confirm(w http.ResponseWriter, r *http.Request) error {
	pending, err := control.AwaitSafe(r.Context(), a.host)
	if err != nil {
		return reply.With(http.StatusServiceUnavailable, err)
	}
	if len(pending) > 0 {
		return reply.JSON(w, http.StatusAccepted, map[string][]string{"pending": pending})
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *api) invite(w http.ResponseWriter, r *http.Request) error {
	var in server.Slip
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	var invitation wire.Invitation
	err := a.change(r, func(s *server.Server) (err error) {
		invitation, err = s.MakeSlip(in)
		return err
	})
	if err != nil {
		return err
	}
	join, err := newLink(invitation.Link())
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusCreated, struct {
		link
		ID string `json:"id"`
	}{join, admission.SlipName(invitation.Token)})
}

func (a *api) revoke(w http.ResponseWriter, r *http.Request) error {
	var in struct {
		Phone  string
		Phones []string
	}
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if in.Phone != "" {
		in.Phones = append(in.Phones, in.Phone)
	}
	return a.act(w, r, func(s *server.Server) error { return s.Revoke(in.Phones...) })
}

// revokeServer needs the kit too, which signs the revocation and is not kept.
func (a *api) revokeServer(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Key, Kit string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	k, err := a.matchKit(in.Kit)
	if err != nil {
		return err
	}
	return a.act(w, r, func(s *server.Server) error { return control.RevokeServerOn(s, k.Root(), in.Key) })
}

func (a *api) nameServer(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Key, Name string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	return a.act(w, r, func(s *server.Server) error { return control.NameServerOn(s, in.Key, in.Name) })
}

func (a *api) retire(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Phone string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	return a.act(w, r, func(s *server.Server) error { return s.Retire(in.Phone) })
}

func (a *api) slips(w http.ResponseWriter, r *http.Request) error {
	var out struct {
		Slips  []server.Slip                  `json:"slips"`
		States map[string]admission.SlipState `json:"states"`
	}
	var errSlips, errStates error
	err := a.do(r.Context(), func(s *server.Server) {
		out.Slips, errSlips = s.Slips()
		out.States, errStates = s.SlipStates()
	})
	if err := cmp.Or(err, reply.With(http.StatusServiceUnavailable, cmp.Or(errSlips, errStates))); err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, out)
}

func (a *api) cancelSlip(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Name string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	return a.act(w, r, func(s *server.Server) error { return s.CancelSlip(in.Name) })
}

func (a *api) confirmRoster(w http.ResponseWriter, r *http.Request) error {
	return a.act(w, r, (*server.Server).ConfirmRoster)
}

// writeOff takes a phone's name, several, or all the gaps that there are now.
func (a *api) writeOff(w http.ResponseWriter, r *http.Request) error {
	var in struct {
		Phone      string
		Phones     []string
		Gaps, Undo bool
	}
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	if in.Phone != "" {
		in.Phones = append(in.Phones, in.Phone)
	}
	if (len(in.Phones) > 0) == in.Gaps {
		return reply.Errorf(http.StatusBadRequest, `give either a "phone", some "phones" or "gaps": true`)
	}
	return a.act(w, r, func(s *server.Server) error {
		if in.Gaps {
			return s.WriteOffGap(s.EveryPosition(), !in.Undo)
		}
		return s.WriteOffPhones(in.Phones, !in.Undo)
	})
}
