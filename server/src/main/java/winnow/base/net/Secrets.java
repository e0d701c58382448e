package winnow.base.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.host.Presence;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A cluster's secrets folder, of which every node has a copy. It has the authorities that nodes
 * trust, which clients may have too, and the first password of the user winnow. A node shows the
 * certificate that it was given there, or else signs one with the key of an {@link OwnAuthority}.
 * {@code founding-token} is there until a cluster has been founded with these secrets, or joined.
 */
public record Secrets(Path folder) {
  static final String AUTHORITIES = "ca.crt";
  static final String NODE_NAMES = "node-names";
  private static final String AUTHORITY_KEY = "ca.key";
  private static final String CERTIFICATE = "node.crt";
  private static final String KEY = "node.key";
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final String TOKEN = "founding-token";
  private static final String VOTER_RECORD = "voters-";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Makes new secrets, readable by their owner alone. Existing ones are never replaced. */
  public void create() throws IOException, GeneralSecurityException {
    OwnAuthority authority = OwnAuthority.create();
    write(AUTHORITIES, pem("CERTIFICATE", authority.certificate().getEncoded()));
    write(AUTHORITY_KEY, pem("PRIVATE KEY", authority.key().getEncoded()));
    createPasswordAndToken();
  }

  /** As {@link #create}, for nodes that are given certificates with these names. */
  public void createFor(List<String> nodeNames) throws IOException {
    createPasswordAndToken();
    write(NODE_NAMES, String.join("\n", nodeNames) + "\n");
    syncFolder();
  }

  private void createPasswordAndToken() throws IOException {
    byte[] password = new byte[18];
    RANDOM.nextBytes(password);
    write("password", Base64.getUrlEncoder().encodeToString(password) + "\n");
    renewFoundingToken();
  }

  /** Lets these secrets found one more cluster, and forgets the last. */
  public void renewFoundingToken() throws IOException {
    privateFile("password");
    Files.deleteIfExists(foundingRecord());
    for (Path record : voterRecords()) {
      Files.delete(record);
    }
    if (!hasFoundingToken()) {
      write(TOKEN, "While this file exists, 'winnow node --found' may found one cluster.\n");
    }
    syncFolder();
  }

  public boolean hasFoundingToken() {
    return Files.exists(folder.resolve(TOKEN));
  }

  /** Of several nodes that share the folder, only one can. */
  public void spendFoundingToken() {
    try {
      String password = firstPassword();
      if (password.isEmpty() || password.contains("\0")) {
        throw damaged(folder.resolve("password"));
      }
      Files.delete(folder.resolve(TOKEN));
      syncFolder();
    } catch (IOException | UncheckedIOException failure) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "founding deletes " + folder.resolve(TOKEN) + ", which failed: " + failure,
          "Let this node's user write to the folder. No cluster has been founded.");
    }
  }

  /** For a node that has a cluster. Its copy may be read-only, and then cannot found either. */
  public void dropFoundingToken() throws IOException {
    if (Files.isWritable(folder) && Files.deleteIfExists(folder.resolve(TOKEN))) {
      syncFolder();
    }
  }

  /** Where the founder notes the other nodes. */
  public Path foundingRecord() {
    return folder.resolve("founded");
  }

  /** That of the node with this identity. Several nodes may share the folder. */
  public Path voterRecord(long identity) {
    return folder.resolve(VOTER_RECORD + Long.toHexString(identity));
  }

  public List<Path> voterRecords() throws IOException {
    try (DirectoryStream<Path> records = Files.newDirectoryStream(folder, VOTER_RECORD + "*")) {
      return ImmutableList.copyOf(records);
    }
  }

  public String firstPassword() throws IOException {
    return Files.readString(folder.resolve("password")).strip();
  }

  /**
   * Fails unless other nodes with this folder would take them.
   *
   * @param hosts the names or addresses for a certificate that the node signs for itself
   */
  public Credentials issue(Collection<String> hosts) throws IOException, GeneralSecurityException {
    if (has("password")) {
      privateFile("password");
    }
    return new Credentials(certificates(hosts));
  }

  CertificateSet certificates(Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    boolean given = has(CERTIFICATE) || has(KEY) || (has(NODE_NAMES) && !has(AUTHORITY_KEY));
    Path shown = folder.resolve(given ? CERTIFICATE : AUTHORITIES);
    Path keyFile = privateFile(given ? KEY : AUTHORITY_KEY);
    List<X509Certificate> authorities = pemFile(folder.resolve(AUTHORITIES)).certificates();
    PrivateKey key = pemFile(keyFile).key();
    if (!CertificateSet.isUsable(key)) {
      throw unfit(
          keyFile + " must be an RSA key of 2048 bits or more, or an EC key on P-256 or P-384");
    }
    List<X509Certificate> chain =
        CertificateSet.chainOf(key, pemFile(shown).certificates(), authorities);
    if (chain.isEmpty()) {
      throw unfit(keyFile + " is not the key of any certificate in " + shown);
    }
    CertificateSet set =
        given
            ? new CertificateSet(authorities, key, chain, nodeNames())
            : new OwnAuthority(chain.getFirst(), key).issue(hosts, authorities, nodeNames());
    try {
      set.check();
    } catch (CertificateException refused) {
      throw unfit(shown + " cannot be used: " + refused.getMessage());
    }
    return set;
  }

  private List<String> nodeNames() throws IOException {
    String text = has(NODE_NAMES) ? new String(read(folder.resolve(NODE_NAMES)), UTF_8) : "";
    // What is left of a byte order mark or of UTF-16 goes first.
    String names = text.replaceAll("[\\x00\\uFEFF\\uFFFD]", "").replaceAll("#.*", "");
    return Splitter.onPattern("[\\s,]").omitEmptyStrings().splitToList(names);
  }

  /** Changes whenever {@link #certificates} would read something else. */
  HashCode digest() {
    Hasher all = Hashing.sha256().newHasher();
    for (String name : List.of(AUTHORITIES, AUTHORITY_KEY, CERTIFICATE, KEY, NODE_NAMES)) {
      try {
        byte[] bytes = read(folder.resolve(name));
        all.putInt(bytes.length).putBytes(bytes);
      } catch (IOException _) {
        all.putInt(-1);
      }
    }
    return all.hash();
  }

  private boolean has(String name) throws IOException {
    return Presence.exists(folder.resolve(name));
  }

  private static PemFile pemFile(Path file) throws IOException {
    return new PemFile(file, read(file));
  }

  private static byte[] read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IOException(file + " is larger than 1 MB");
      }
      return bytes;
    }
  }

  private static WinnowException unfit(String message) {
    return new WinnowException(SqlState.INVALID_PARAMETER, message);
  }

  static WinnowException damaged(Path file) {
    return new WinnowException(
        SqlState.DATA_CORRUPTED,
        file + " is empty or damaged",
        "Copy it again, from its issuer or another node. Keys must be in PEM form.");
  }

  /** PostgreSQL's rule for its key: a group may read only a file that root has given it. */
  private Path privateFile(String name) throws IOException {
    Path file = folder.resolve(name);
    String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    boolean given = mode.endsWith("r-----") && Files.getAttribute(file, "unix:uid").equals(0);
    if (!mode.endsWith("------") && !given) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "other users have access to " + file + " (" + mode + "), and so to the whole cluster",
          "Run 'chmod 600 " + file + "'. If others may have read it, make new secrets.");
    }
    return file;
  }

  private static String pem(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  private void write(String name, String text) throws IOException {
    // First, since it makes the folder.
    LocalDisk disk = new LocalDisk(folder);
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Files.writeString(Files.createFile(folder.resolve(name), ownerOnly), text);
    try (DiskFile file = disk.open(name)) {
      file.sync();
    }
  }

  private void syncFolder() {
    new LocalDisk(folder).syncFolder("");
  }
}
