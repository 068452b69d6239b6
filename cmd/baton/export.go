package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/durable"
	"baton.example/baton/internal/sys/typed"
)

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export",
		Short:   "Print the buckets' names, quotas, limits and CORS rules, and the access keys",
		Long:    "The output holds no secret. Its keys work in any cluster that has this one's secret file.",
		Example: "  baton export --to teams.json",
		Args:    cobra.NoArgs,
	}
	to := cmd.Flags().String("to", "", "write this `FILE`, and keep its earlier content beside it under a dated name")
	return operateOn(cmd, func(c *connection, _ []string) (*api.Export, error) {
		export, err := c.teams().Export()
		if err == nil && *to != "" {
			err = saveExport(*to, export)
		}
		return export, err
	}, func(w io.Writer, export *api.Export) {
		if *to == "" {
			showJSON(w, export)
		}
	})
}

// keptLayout is the date that ends the name of an export which a later one has taken the place of.
const keptLayout = ".20060102T150405.000000000Z"

// saveExport keeps the file's earlier content under a dated name, unless that is the same.
func saveExport(path string, export *api.Export) error {
	var text bytes.Buffer
	showJSON(&text, export)
	earlier, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(earlier, text.Bytes()) {
		err = durable.WriteFile(path+time.Now().UTC().Format(keptLayout), earlier)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("keeping the earlier export: %w", err)
	}
	return durable.WriteFile(path, text.Bytes())
}

// undated returns the name under which an export was first written.
func undated(name string) string {
	stem := max(len(name)-len(keptLayout), 0)
	if _, err := time.Parse(keptLayout, name[stem:]); err != nil {
		return name
	}
	return name[:stem]
}

func readExport(path string) (*api.Export, error) {
	var export api.Export
	if err := typed.ReadJSON(path, &export, typed.KnownFields); err != nil {
		return nil, fmt.Errorf("this is not what baton export prints: %w", err)
	}
	return &export, nil
}

// revokedBeside returns the revoked keys that the earlier and later exports of a file list.
func revokedBeside(path string) (revoked []api.KeyToken, _ error) {
	files, err := os.ReadDir(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if own := filepath.Base(path); file.Name() == own || undated(file.Name()) != undated(own) {
			continue
		}
		other, err := readExport(filepath.Join(filepath.Dir(path), file.Name()))
		if err != nil {
			return nil, err
		}
		revoked = append(revoked, other.Revoked...)
	}
	return revoked, nil
}

// importTeams brings back none of the revoked keys.
func importTeams(c *connection, export *api.Export, revoked []api.KeyToken) (*api.Imported, error) {
	taken := export.Revoke(revoked)
	imported, err := c.withSecret().Import(export)
	if err != nil {
		return nil, err
	}
	for _, key := range taken {
		imported.Left = append(imported.Left, key.StaysRevoked())
	}
	return imported, nil
}

func showImported(w io.Writer, n *api.Imported) {
	for _, left := range n.Left {
		fmt.Fprintf(w, "Not imported: %s.\n", left)
	}
	fmt.Fprintf(w, "Imported %d buckets and %d keys.\n", n.Buckets, n.Keys)
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Create the buckets, keys, quotas, limits and CORS rules of an export that the cluster lacks",
		Long: `It needs the cluster's secret. It deletes and replaces nothing, and is safe to run again.
It brings back nothing that was removed here, and no key that FILE or a dated export beside it lists as revoked.`,
		Example: "  baton import teams.json",
		Args:    arguments(1),
	}
	return operateOn(cmd, func(c *connection, args []string) (*api.Imported, error) {
		if err := c.needSecret(); err != nil {
			return nil, err
		}
		export, err := readExport(args[0])
		if err != nil {
			return nil, err
		}
		revoked, err := revokedBeside(args[0])
		if err != nil {
			return nil, err
		}
		return importTeams(c, export, revoked)
	}, showImported)
}
