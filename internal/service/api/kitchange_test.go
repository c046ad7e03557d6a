package api

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
)

func TestManyPhonesAreRevokedAtOnceOrNoneIs(t *testing.T) {
	s := newSite(t, 5, server.Config{})
	revoked := func() string {
		return gjson.Get(s.do(request{path: v1 + "status"}).Body.String(), "phones.#(revoked==true)#.name").Raw
	}
	s.expect(request{path: v1 + "revocations", body: `{"phones":[]}`}, 422, fields{"error": "name the phones"})
	s.expect(request{path: v1 + "revocations", body: `{"phones":["phone-3","phone-9"]}`}, 422, fields{"error": `"phone-9", so none was revoked`})
	if revoked() != "[]" {
		t.Fatalf("a refused request revoked %s", revoked())
	}
	s.act("revocations", `{"phones":["phone-3","phone-4","phone-3"]}`)
	s.stop()
	s.replace()
	s.await(v1+"status", fields{"stamping": "true", "unheard": "[]"})
	if revoked() != `["phone-3","phone-4"]` {
		t.Errorf("the replacement has revoked %s", revoked())
	}
}

func TestAServerNeitherIssuesNorTakesUpAKitWithoutAgreement(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	made := gjson.Parse(s.expect(request{path: v1 + "kit-drafts", body: "{}"}, 201, nil).Body.String())
	issue := request{path: v1 + "kits", body: fmt.Sprintf(`{"draft":%s}`, made.Get("draft").Raw)}
	unagreed := must(must(s.kit.NewIdentity(rand.Reader)).Successor(kit.NewDraft())) // as a thief with the kit can make
	s.expect(issue, 422, fields{"error": "2 phones must agree"})
	s.expect(request{path: v1 + "kit-changes", body: kitRequest(unagreed)}, 422, fields{"error": "2 phones must agree"})
	s.expect(request{path: v1 + "session", body: kitRequest(unagreed)}, 403, fields{"error": "newer than this server's"})
	s.expect(request{path: v1 + "kits", body: `{"draft":"00"}`}, 400, nil)
	s.expect(request{path: v1 + "kits", body: `{}`}, 400, nil)
	s.expect(request{path: v1 + "kit-agreements?code=ABCD"}, 400, fields{"error": "mistyped"})

	code := must(trust.ParseKitCode(strings.ToLower(made.Get("code").Str)))
	for _, host := range s.phones[:2] {
		host.Do(func(p *phone.Phone, _ clock.Now) { check(p.AgreeToKit(code)) })
	}
	s.await(v1+"kit-agreements?code="+code.String(), fields{"agreed": `["phone-0","phone-1"]`, "eligible": `["phone-2"]`})
	s.expect(issue, 201, fields{"page": "kit number 2, agreed to as " + code.String()})
}
