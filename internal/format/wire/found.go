package wire

// MaxFound is the most addresses in one Found.
const MaxFound = 4

// Found gives other addresses at which a phone has found a server or been told to look, and that its roster lacks.
// A second replacement may be leading at one. They are only hints: whatever answers there must prove who it is.
type Found struct {
	_    struct{} `cbor:",toarray"`
	URLs []string
}

func (*Found) kind() byte { return 186 }

func init() { register[Found]() }
