// Package setup is the first run of a server whose folder is blank: a person at the console starts a new
// site, replaces a dead server or makes a standby. Only someone who can see the server's own screen knows the code that allows it.
package setup

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lifeboat/internal/host/link"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/token"
	"lifeboat/web"
	"lifeboat/web/console"
)

// A Setup makes one blank folder a server's.
type Setup struct {
	// Code must come with each request that changes anything.
	Code string

	// URL is this machine's address, which a standby makes known to phones, and a new kit notes.
	URL string
	// AtBoot, if set, has the machine start the server at every boot.
	AtBoot func() error

	// Kit is the one that the server was made with, once Serve has returned.
	Kit *kit.Kit

	dir  string
	done chan struct{}

	mu    sync.Mutex
	drawn *kit.Kit // the last that this run made; the folder has the public keys of all
}

// New prepares the first run of a folder, and draws its code.
func New(dir string) *Setup {
	code := rand.Text() // 12 of its characters are 60 bits, too many to guess
	return &Setup{Code: code[:4] + "-" + code[4:8] + "-" + code[8:12], dir: dir, done: make(chan struct{})}
}

// Handler serves the console and the first run's requests.
func (s *Setup) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", http.RedirectHandler(console.Path, http.StatusFound))
	mux.Handle("GET "+console.Path, console.Handler())
	mux.Handle("GET /common/", web.Common)
	mux.Handle("GET /api/v1/session", reply.Handler(func(w http.ResponseWriter, _ *http.Request) error {
		return reply.JSON(w, http.StatusOK, map[string]bool{"setup": true})
	}))
	mux.Handle("POST /api/v1/setup/kit", s.guarded(s.drawKit))
	mux.Handle("POST /api/v1/setup/start", s.guarded(s.start))
	mux.Handle("POST /api/v1/setup/standby", s.guarded(s.standby))
	mux.Handle("/", reply.Handler(func(http.ResponseWriter, *http.Request) error {
		return reply.Errorf(http.StatusServiceUnavailable, "this server has not been set up; open %s", console.Path)
	}))
	return mux
}

type request struct {
	Code string `json:"code"`
	Name string `json:"name"`
	Kit  string `json:"kit"`
	New  bool   `json:"new"`
	// Lost has a replacement take the place of a site that was overrun.
	Lost bool `json:"lost"`
	// Practice asks for the kit of a site that is for training.
	Practice bool `json:"practice"`
	// WiFi and Password are the site's, for the kit's page.
	WiFi     string `json:"wifi"`
	Password string `json:"password"`
	// Paper is the site code on the printed page, which shows that the page is a copy of the same kit.
	Paper string `json:"paper"`
	// Server is where a standby is to find the site's server. Without it, it looks on the local network.
	Server string `json:"server"`
	AtBoot bool   `json:"at_boot"`
}

// guarded checks the code, and runs one step at a time until one has made the server.
func (s *Setup) guarded(step func(http.ResponseWriter, request) error) reply.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var in request
		if err := reply.Decode(w, r, &in); err != nil {
			return err
		}
		if subtle.ConstantTimeCompare(plain(in.Code), plain(s.Code)) != 1 {
			return reply.Errorf(http.StatusForbidden, "that is not the code on the server's screen")
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if err := folder.CheckUnused(s.dir); err != nil {
			return reply.With(http.StatusConflict, err)
		}
		return step(w, in)
	}
}

// plain forgives case and spacing, and the digits that the code's alphabet lacks because they look like letters.
func plain(code string) []byte {
	return []byte(strings.NewReplacer("-", "", " ", "", "0", "O", "1", "I", "8", "B").Replace(strings.ToUpper(code)))
}

// drawKit makes a kit and stores only its public key. The site only begins when the kit comes back, which proves it was saved.
// Asked again for the same site, as after a reload, it gives the same kit, so copies made before and after agree.
func (s *Setup) drawKit(w http.ResponseWriter, in request) error {
	if in.Practice {
		in.Name = kit.PracticeName(in.Name)
	}
	k, err := kit.New(in.Name, nil, time.Now(), rand.Reader)
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	network := kit.Network{Address: s.URL, WiFi: in.WiFi, Password: in.Password}
	if err := network.CheckWiFi(); err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	if s.drawn != nil && s.drawn.Name == k.Name {
		k = s.drawn
	} else if err := folder.NoteKitMade(s.dir, k.Site()); err != nil {
		return err
	}
	s.drawn, k.Network = k, network
	return reply.JSON(w, http.StatusOK, map[string]string{"kit": string(k.Marshal()), "printable": string(k.Printable())})
}

// found starts a new site, if the file and the page are both copies of the last kit that was made.
func (s *Setup) found(k *kit.Kit, paper string, made []trust.Key) error {
	onPaper := func(site trust.Key) bool { return bytes.Equal(plain(paper), plain(kit.Code(site))) }
	switch {
	case made[len(made)-1] != k.Site():
		return reply.Errorf(http.StatusBadRequest, "that kit was made before the last one, and is of no use; destroy it, and choose the newer file")
	case paper == "" || onPaper(k.Site()):
		return folder.Init(s.dir, k)
	case slices.ContainsFunc(made, onPaper):
		return reply.Errorf(http.StatusBadRequest, "the page with that site code is a copy of another kit; destroy it, then save and print the page again")
	}
	return reply.Errorf(http.StatusBadRequest, "that is not this kit's site code; check what you typed, and if it is as printed, print the page again")
}

func (s *Setup) start(w http.ResponseWriter, in request) error {
	made, err := folder.KitsMade(s.dir)
	if err != nil {
		return err
	}
	k, err := kit.Parse([]byte(in.Kit))
	switch {
	case err != nil:
		return reply.With(http.StatusBadRequest, err)
	case slices.Contains(made, k.Site()):
		err = s.found(k, in.Paper, made)
	case in.New:
		return reply.Errorf(http.StatusBadRequest, `that is not the kit that was just made; only if phones have records of %q, choose "Replace a dead server"`, k.Name)
	default:
		err = replace(s.dir, k, in.Lost)
	}
	if err != nil {
		return err
	}
	return s.finish(w, k, "")
}

// standby prepares the folder as one. A failure to start at boot does not undo that, and is told with the result.
func (s *Setup) standby(w http.ResponseWriter, in request) error {
	k, err := kit.Parse([]byte(in.Kit))
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	standby := folder.Standby{URL: s.URL}
	if typed := strings.TrimSpace(in.Server); typed != "" {
		url, err := link.CleanURL("https://" + strings.TrimPrefix(typed, "https://"))
		if err != nil {
			return reply.With(http.StatusBadRequest, err)
		}
		standby.Peers = []string{url}
	}
	if err := folder.MakeStandby(s.dir, k, standby); err != nil {
		return err
	}
	warning := ""
	if in.AtBoot && s.AtBoot != nil {
		if err := s.AtBoot(); err != nil {
			warning = fmt.Sprintf("It will not start by itself until `lifeboat boot install --data %s` succeeds: %v", s.dir, err)
		}
	}
	return s.finish(w, k, warning)
}

// finish signs the browser in to the server that has just been made, and ends the first run.
func (s *Setup) finish(w http.ResponseWriter, k *kit.Kit, warning string) error {
	defer close(s.done)
	s.Kit = k
	id, errID := folder.LoadIdentity(s.dir)
	secret, errToken := token.In(s.dir).SignIn(token.NoRoster, k.Lineage().Changes())
	if err := errors.Join(errID, errToken, folder.NoteKitChecked(s.dir, time.Now()), folder.ForgetKitsMade(s.dir)); err != nil {
		return err
	}
	token.Remember(w, secret)
	return reply.JSON(w, http.StatusOK, map[string]string{"site": k.Name, "authority": string(id.AuthorityPEM()), "warning": warning})
}

func replace(dir string, k *kit.Kit, lost bool) error {
	f, err := folder.OpenServer(dir, k, diskstore.Options{})
	if err != nil {
		return err
	}
	if lost {
		err = folder.SaveSiteLoss(dir, folder.SiteLoss{Stage: folder.Choosing})
	}
	return errors.Join(err, f.Close())
}
