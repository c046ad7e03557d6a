package judge

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lifeboat/check/record"
)

// The check imports nothing of the product, so this reads its source.

var (
	aboutExceptions = regexp.MustCompile(`(?i)except|^excuse$|^doubt$`)
	verb            = regexp.MustCompile(`%[.*]*[a-z]`)
)

// exceptionsInSource gives, with its verbs filled in, each sentence of a function that is named for exceptions, and of each
// call that is so named or that adds to something that is.
func exceptionsInSource(t *testing.T, root string) (found []string) {
	collect := func(within ast.Node) {
		ast.Inspect(within, func(n ast.Node) bool {
			text, isText := textOf(n)
			if len(strings.Fields(text)) > 2 {
				found = append(found, verb.ReplaceAllString(text, "7"))
			}
			return !isText
		})
	}
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.FuncDecl:
				if givesExceptions(n) {
					collect(n.Body)
					return false
				}
			case *ast.CallExpr:
				if aboutExceptions.MatchString(nameOf(n.Fun)) || nameOf(n.Fun) == "append" && aboutExceptions.MatchString(nameOf(n.Args[0])) {
					collect(n)
					return false
				}
			}
			return true
		})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func givesExceptions(f *ast.FuncDecl) bool {
	named := func(result *ast.Field) bool { return len(result.Names) > 0 && result.Names[0].Name == "except" }
	return f.Body != nil && (strings.EqualFold(f.Name.Name, "Exceptions") || f.Type.Results != nil && slices.ContainsFunc(f.Type.Results.List, named))
}

// nameOf is the last name in an expression, or in the first argument of a call.
func nameOf(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.Ident:
		return e.Name
	case *ast.SelectorExpr:
		return e.Sel.Name
	case *ast.CallExpr:
		if len(e.Args) > 0 {
			return nameOf(e.Args[0])
		}
	}
	return ""
}

// textOf gives a string literal, or a sum of them.
func textOf(n ast.Node) (text string, isText bool) {
	switch n := n.(type) {
	case *ast.BasicLit:
		text, err := strconv.Unquote(n.Value)
		return text, err == nil && n.Kind == token.STRING
	case *ast.BinaryExpr:
		left, leftIsText := textOf(n.X)
		if right, rightIsText := textOf(n.Y); leftIsText && rightIsText {
			return left + right, true
		}
	}
	return "", false
}

func TestEveryExceptionOfTheProductIsKnown(t *testing.T) {
	known := func(text string) bool {
		v := Judge([]record.Record{{View: &record.View{Exceptions: []string{text}}}})
		return !slices.Contains(v.Broken(), exceptionKnown)
	}
	var found []string
	for _, layer := range []string{"core", "service", "host"} {
		found = append(found, exceptionsInSource(t, filepath.Join("..", "..", "internal", layer))...)
	}
	for _, text := range found {
		isFrame := text == "and 7 more" || text == "checkpoint 7 of 7, 7" // the words that go in those are found by themselves
		if !isFrame && !known(text) && !known("7 "+text) && !known("checkpoint 7, "+text) {
			t.Errorf("except.go does not say what this excuses: %q", text)
		}
	}
	if len(found) < 30 {
		t.Errorf("only %d exceptions were found, so this test no longer sees how the product makes them", len(found))
	}
}
