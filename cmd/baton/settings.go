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
)

const maxSettingsBytes = 1 << 20

// takeSettings lets each flag of cmd come from the environment, or else from a file, unless it is on the command line.
func takeSettings(cmd *cobra.Command) {
	file := cmd.Flags().String("config", "", "a YAML `FILE` of these flags; the command line overrides BATON_<FLAG> variables, which override the file")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := setFromEnvironment(cmd.Flags()); err != nil || *file == "" {
			return err
		}
		if err := setFromFile(cmd.Flags(), *file); err != nil {
			return fmt.Errorf("%s: %w", *file, err)
		}
		return nil
	}
}

func setFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "BATON_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		text := strings.TrimSpace(os.Getenv(name))
		if flag.Changed || text == "" || err != nil {
			return
		}
		if err = setFlag(flags, flag, []string{text}); err != nil {
			err = fmt.Errorf("%s: %w", name, err)
		}
	})
	return err
}

// setFlag takes commas to separate the items of a list.
func setFlag(flags *pflag.FlagSet, flag *pflag.Flag, values []string) error {
	if _, isList := flag.Value.(pflag.SliceValue); isList {
		values = strings.Split(strings.Join(values, ","), ",")
	} else if len(values) != 1 {
		return fmt.Errorf("%s takes one value", flag.Name)
	}
	for _, value := range values {
		if err := flags.Set(flag.Name, strings.TrimSpace(value)); err != nil {
			return err
		}
	}
	return nil
}

func setFromFile(flags *pflag.FlagSet, path string) error {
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
			if err := setFromNode(flags, root.Content[i].Value, root.Content[i+1], seen); err != nil {
				return fmt.Errorf("line %d: %w", root.Content[i].Line, err)
			}
		}
	}
}

func setFromNode(flags *pflag.FlagSet, key string, node *yaml.Node, seen map[string]bool) error {
	name := strings.ToLower(strings.ReplaceAll(key, "_", "-"))
	flag := flags.Lookup(name)
	switch {
	case flag == nil || name == "config" || name == "help":
		return fmt.Errorf("there is no setting %q: --help lists them", key)
	case seen[name]:
		return fmt.Errorf("%s is set twice", name)
	}
	seen[name] = true
	values, ok := valuesOf(node)
	switch {
	case !ok:
		return fmt.Errorf("%s needs a value, or a list of them", name)
	case flag.Changed:
		return nil
	}
	return setFlag(flags, flag, values)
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
