package export

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
)

// ownSystem starts the names of Lifeboat's own identifiers, codes and extensions. Its number is the mapping's version.
const ownSystem = "urn:lifeboat:1:"

const hl7 = "http://terminology.hl7.org/CodeSystem/"

// resource starts a resource.
func resource(resourceType, id string, members object) object {
	return slices.Concat(object{{"resourceType", resourceType}, {"id", id}}, members)
}

// addresses gives a reference to each of some resources.
func addresses(resources []object) (references list) {
	for _, o := range resources {
		references = append(references, object{{"reference", o[0].value.(string) + "/" + o[1].value.(string)}})
	}
	return references
}

func concept(text string) object { return object{{"text", text}} }

func coding(system, code, display string) object {
	return object{{"system", system}, {"code", code}, {"display", display}}
}

func coded(system, code string) json.RawMessage {
	return fixed(object{{"coding", list{coding(system, code, "")}}})
}

func display(name string) object { return object{{"display", name}} }

// keyID makes a resource id from a key, which may hold characters that an id may not.
func keyID(key string) string {
	sum := sha256.Sum256([]byte(key))
	return hex.EncodeToString(sum[:16])
}

// reference points to the resource of an entity, if there is a key.
func reference(resourceType, key string) any {
	return when(key != "", object{{"reference", resourceType + "/" + keyID(key)}, {"display", key}})
}
