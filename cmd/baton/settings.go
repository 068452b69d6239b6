package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"baton.example/baton/cmd/internal/listflag"
)

const maxSettingsBytes = 1 << 20

// defaultDir is set only by the linker, for the Docker image. A variable in the image would contradict a file's dir.
var defaultDir string

// settings gives a command's flags their values from the environment and from a file.
// No value is dropped in silence: those two must agree, and what the command line overrides is listed.
type settings struct {
	flags *pflag.FlagSet
	taken map[string]setting // by the flag's name
	// overridden describes each value that lost to the command line.
	overridden []string
}

// setting is a flag's value, and where it came from.
type setting struct {
	source string
	values []string
}

const commandLine = "the command line"

// takeSettings lets each flag of cmd come from the environment or from a file, unless it is on the command line.
func takeSettings(cmd *cobra.Command) *settings {
	s := &settings{flags: cmd.Flags(), taken: map[string]setting{}}
	file := s.flags.String("config", "", "a YAML `FILE` of these flags, which BATON_<FLAG> variables can also give; the command line overrides both")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		s.flags.Visit(func(flag *pflag.Flag) { s.taken[flag.Name] = setting{commandLine, valuesOfFlag(flag)} })
		if err := s.setFromEnvironment(); err != nil {
			return err
		}
		if *file != "" {
			if err := s.setFromFile(*file); err != nil {
				return fmt.Errorf("%s: %w", *file, err)
			}
		}
		if defaultDir != "" && s.flags.Lookup("dir") != nil && !s.flags.Changed("dir") {
			return s.flags.Set("dir", defaultDir)
		}
		return nil
	}
	return s
}

func valuesOfFlag(flag *pflag.Flag) []string {
	if list, ok := flag.Value.(pflag.SliceValue); ok {
		return list.GetSlice()
	}
	return []string{flag.Value.String()}
}

func (s *settings) setFromEnvironment() (err error) {
	s.flags.VisitAll(func(flag *pflag.Flag) {
		name := "BATON_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		text := strings.TrimSpace(os.Getenv(name))
		if text == "" || err != nil {
			return
		}
		if err = s.set(flag, name, []string{text}); err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
	})
	return err
}

// set takes commas and line ends to separate the items of a list.
func (s *settings) set(flag *pflag.Flag, source string, values []string) error {
	if _, isList := flag.Value.(pflag.SliceValue); isList {
		values = listflag.Split(strings.Join(values, ","), listflag.Commas+listflag.LineEnds)
	} else if len(values) != 1 {
		return fmt.Errorf("%s takes one value", flag.Name)
	}
	for i := range values {
		values[i] = strings.TrimSpace(values[i])
	}
	earlier, taken := s.taken[flag.Name]
	here, there := strings.Join(values, ","), strings.Join(earlier.values, ",")
	switch {
	case taken && here == there:
		return nil
	case earlier.source == commandLine:
		s.overridden = append(s.overridden, fmt.Sprintf("--%s is %s, and not %s as %s says", flag.Name, there, here, source))
		return nil
	case taken:
		return fmt.Errorf("%s is %q here and %q in %s: remove one", flag.Name, here, there, earlier.source)
	}
	s.taken[flag.Name] = setting{source, values}
	for _, value := range values {
		if err := s.flags.Set(flag.Name, value); err != nil {
			return err
		}
	}
	return nil
}

func (s *settings) setFromFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return errors.Unwrap(err) // the caller names the file
	}
	defer file.Close()
	limited := &io.LimitedReader{R: file, N: maxSettingsBytes + 1}
	for documents, seen := yaml.NewDecoder(limited), map[string]bool{}; ; {
		var document yaml.Node
		switch err := documents.Decode(&document); {
		case limited.N == 0:
			return errors.New("it is larger than 1 MiB")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		root := document.Content[0]
		if root.Kind != yaml.MappingNode && root.Tag != "!!null" {
			return fmt.Errorf("line %d: write each setting as NAME: VALUE", root.Line)
		}
		for i := 0; i < len(root.Content); i += 2 {
			if err := s.setFromNode(path, root.Content[i].Value, root.Content[i+1], seen); err != nil {
				return fmt.Errorf("line %d: %w", root.Content[i].Line, err)
			}
		}
	}
}

func (s *settings) setFromNode(path, key string, node *yaml.Node, seen map[string]bool) error {
	name := strings.ToLower(strings.ReplaceAll(key, "_", "-"))
	flag := s.flags.Lookup(name)
	switch {
	case flag == nil || name == "config" || name == "help":
		return fmt.Errorf("there is no setting %q: --help lists them", key)
	case seen[name]:
		return fmt.Errorf("%s is set twice", name)
	}
	seen[name] = true
	values, ok := valuesOf(node)
	if !ok {
		return fmt.Errorf("%s needs a value, or a list of them", name)
	}
	return s.set(flag, path, values)
}

// valuesOf returns the text as it was typed, so that a zone called 01 or no keeps its name. A mapping gives NAME=VALUE.
func valuesOf(node *yaml.Node) (values []string, ok bool) {
	items := node.Content
	if node.Kind == yaml.ScalarNode {
		items = []*yaml.Node{node}
	}
	for i, item := range items {
		switch {
		case item.Kind != yaml.ScalarNode || item.Tag == "!!null":
			return nil, false
		case node.Kind == yaml.MappingNode && i%2 == 1:
			values[len(values)-1] += "=" + item.Value
		default:
			values = append(values, item.Value)
		}
	}
	return values, len(values) > 0
}
