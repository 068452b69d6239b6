package backup

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"baton.example/baton/internal/ops/remote"
)

// coders bounds the memory of compression, which would otherwise grow with the machine's cores.
const coders = 4

var (
	// errDamaged marks what the vault has lost or spoilt. Any other error says nothing about the object.
	errDamaged = errors.New("the vault is damaged")
	errMissing = fmt.Errorf("%w: an object is missing", errDamaged)
)

// Vault is a bucket that holds snapshots. Everything in it but files' bytes is JSON, compressed with zstd.
type Vault struct {
	store    *remote.Store
	bucket   string
	packer   *zstd.Encoder
	unpacker *zstd.Decoder
}

// NewVault makes no call.
func NewVault(store *remote.Store, bucket string) (*Vault, error) {
	packer, packerErr := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(coders), zstd.WithWindowSize(256<<10))
	unpacker, unpackerErr := zstd.NewReader(nil, zstd.WithDecoderConcurrency(coders))
	return &Vault{store, bucket, packer, unpacker}, errors.Join(packerErr, unpackerErr)
}

func contentMD5(sum []byte) http.Header {
	return http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(sum)}}
}

func md5Of(data []byte) []byte {
	sum := md5.Sum(data)
	return sum[:]
}

// put has the vault check the data against an MD5.
func (v *Vault) put(ctx context.Context, name string, data, md5 []byte) error {
	_, err := v.store.Put(ctx, remote.Write{Bucket: v.bucket, Key: name}, bytes.NewReader(data), contentMD5(md5))
	if err != nil {
		return fmt.Errorf("writing %s to the vault: %w", name, err)
	}
	return nil
}

func (v *Vault) pack(document any) ([]byte, error) {
	text, err := json.Marshal(document)
	return v.packer.EncodeAll(text, nil), err
}

// save writes a document, unless same returns an object that has the digest of it. same may be nil.
func (v *Vault) save(ctx context.Context, name string, document any, same *known) (object, error) {
	data, err := v.pack(document)
	if err != nil {
		return object{}, err
	}
	saved := object{name, digestOf(data)}
	if earlier, ok := same.find(saved.SHA256); ok {
		return earlier, nil
	}
	return saved, v.put(ctx, name, data, md5Of(data))
}

// propose writes a document that other processes may write too. The first stays if the vault honours conditions.
// That saves work, and no rule needs it.
func (v *Vault) propose(ctx context.Context, name string, document any) error {
	data, err := v.pack(document)
	if err != nil {
		return err
	}
	write := remote.Write{Bucket: v.bucket, Key: name, IfAbsent: true}
	_, err = v.store.Put(ctx, write, bytes.NewReader(data), contentMD5(md5Of(data)))
	switch status := remote.StatusOf(err); {
	case err == nil, status == http.StatusPreconditionFailed:
		return nil
	case status == http.StatusNotImplemented:
		return v.put(ctx, name, data, md5Of(data))
	}
	return fmt.Errorf("writing %s to the vault: %w", name, err)
}

// mark writes an object whose name says all.
func (v *Vault) mark(ctx context.Context, name string) error { return v.propose(ctx, name, struct{}{}) }

// get reads an object into a buffer, and checks its digest.
func (v *Vault) get(ctx context.Context, o object, into *bytes.Buffer) ([]byte, error) {
	into.Reset()
	download, err := v.store.Get(ctx, remote.Read{Bucket: v.bucket, Key: o.Name})
	if err == nil {
		defer download.Close()
		into.Grow(int(min(max(download.Length, 0), chunkBytes)) + bytes.MinRead)
		_, err = io.Copy(into, download)
	}
	if err != nil {
		return nil, o.unread(err)
	}
	if o.SHA256 != "" && digestOf(into.Bytes()) != o.SHA256 {
		return nil, o.spoilt()
	}
	return into.Bytes(), nil
}

// unread says what a failed download means for the object.
func (o object) unread(err error) error {
	switch {
	case remote.HasCode(err, "NoSuchKey"):
		return fmt.Errorf("%w: %s", errMissing, o.Name)
	case remote.IsLost(err):
		return fmt.Errorf("%w: it has lost %s", errDamaged, o.Name)
	}
	return fmt.Errorf("reading %s from the vault: %w", o.Name, err)
}

func (o object) spoilt() error {
	return fmt.Errorf("%w: %s does not match its SHA-256", errDamaged, o.Name)
}

// load reads a document. zstd's own checksum guards one whose digest nothing records.
func load[Document any](ctx context.Context, v *Vault, o object) (document Document, _ error) {
	data, err := v.get(ctx, o, new(bytes.Buffer))
	if err != nil {
		return document, err
	}
	text, err := v.unpacker.DecodeAll(data, nil)
	if err == nil {
		err = json.Unmarshal(text, &document)
	}
	if err != nil {
		return *new(Document), fmt.Errorf("%w: %s cannot be decoded: %w", errDamaged, o.Name, err)
	}
	return document, nil
}

// find is load for a document that need not exist. It then returns nil.
func find[Document any](ctx context.Context, v *Vault, name string) (*Document, error) {
	document, err := load[*Document](ctx, v, object{Name: name})
	if errors.Is(err, errMissing) {
		return nil, nil
	}
	return document, err
}

func (v *Vault) has(ctx context.Context, name string) (bool, error) {
	found, err := find[struct{}](ctx, v, name)
	return found != nil, err
}

// names returns, in order, what follows the prefix in each name that has it.
func (v *Vault) names(ctx context.Context, prefix string) (names []string, _ error) {
	err := v.each(ctx, prefix, func(name string) { names = append(names, strings.TrimPrefix(name, prefix)) })
	slices.Sort(names)
	return names, err
}

// each visits the names that have the prefix, in the vault's own order.
func (v *Vault) each(ctx context.Context, prefix string, visit func(name string)) error {
	for page, err := range v.store.Pages(ctx, remote.Listing{Bucket: v.bucket, Prefix: prefix}) {
		if err != nil {
			return fmt.Errorf("listing the vault's bucket %s: %w", v.bucket, err)
		}
		for _, listed := range page {
			if !strings.HasSuffix(listed.Key, "/") { // some stores list their folders
				visit(listed.Key)
			}
		}
	}
	return nil
}

func (v *Vault) folders(ctx context.Context, prefix string) ([]string, error) {
	folders, err := v.store.Folders(ctx, v.bucket, prefix)
	if err != nil {
		return nil, fmt.Errorf("listing the vault's bucket %s: %w", v.bucket, err)
	}
	return folders, nil
}
