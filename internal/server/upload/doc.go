// Package upload has multipart uploads, from their creation until their parts are a file or are freed.
//
// Multipart uploads and their parts are ordinary records, under internal names that hash as their file does. Complete
// claims the upload by a conditional write, and writes a record that points at the parts. Parts are deleted once the
// upload has ended and a confirmed read of the file does not name them. Any call on the upload settles a claim that is
// 5 s old, and so does Tidy: it fences the claim, reads the file, and opens the upload again only if no file can have been made.
package upload
