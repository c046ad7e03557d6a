import android.security.keystore.KeyGenParameterSpec;
import java.io.*;
import java.nio.file.*;
import java.security.*;
import java.security.cert.Certificate;
import java.security.spec.AlgorithmParameterSpec;
import java.util.*;
import java.util.function.Supplier;
import javax.crypto.*;
import javax.crypto.spec.SecretKeySpec;

/** The Android Keystore, with room for one key, in a file that the test can take away. */
class Keystore extends Provider {
  private static Path file;

  static void install(Path path) {
    file = path;
    Calls.ignores("KeyGenParameterSpec$Builder.new");
    Calls.gives("KeyGenParameterSpec$Builder.build", (self, args) -> Calls.make(KeyGenParameterSpec.class, null));
    Security.addProvider(new Keystore());
  }

  private Keystore() {
    super("AndroidKeyStore", "1", "");
    offer("KeyGenerator", "HmacSHA256", Generator::new);
    offer("KeyStore", "AndroidKeyStore", Store::new);
  }

  private void offer(String type, String algorithm, Supplier<Object> make) {
    putService(new Service(this, type, algorithm, "", null, null) {
      @Override
      public Object newInstance(Object parameter) {
        return make.get();
      }
    });
  }

  private static class Generator extends KeyGeneratorSpi {
    protected SecretKey engineGenerateKey() {
      byte[] key = new byte[32];
      new SecureRandom().nextBytes(key);
      try {
        Files.write(file, key);
      } catch (IOException e) {
        throw new ProviderException(e);
      }
      return new SecretKeySpec(key, "HmacSHA256");
    }

    protected void engineInit(SecureRandom random) {}
    protected void engineInit(int size, SecureRandom random) {}
    protected void engineInit(AlgorithmParameterSpec spec, SecureRandom random) {}
  }

  private static class Store extends KeyStoreSpi {
    public Key engineGetKey(String alias, char[] password) {
      try {
        return new SecretKeySpec(Files.readAllBytes(file), "HmacSHA256");
      } catch (IOException e) {
        return null;
      }
    }

    public void engineLoad(InputStream in, char[] password) {}

    // The app uses none of the rest.
    public Certificate[] engineGetCertificateChain(String alias) { throw new AssertionError(); }
    public Certificate engineGetCertificate(String alias) { throw new AssertionError(); }
    public Date engineGetCreationDate(String alias) { throw new AssertionError(); }
    public void engineSetKeyEntry(String alias, Key key, char[] password, Certificate[] chain) { throw new AssertionError(); }
    public void engineSetKeyEntry(String alias, byte[] key, Certificate[] chain) { throw new AssertionError(); }
    public void engineSetCertificateEntry(String alias, Certificate certificate) { throw new AssertionError(); }
    public void engineDeleteEntry(String alias) { throw new AssertionError(); }
    public Enumeration<String> engineAliases() { throw new AssertionError(); }
    public boolean engineContainsAlias(String alias) { throw new AssertionError(); }
    public int engineSize() { throw new AssertionError(); }
    public boolean engineIsKeyEntry(String alias) { throw new AssertionError(); }
    public boolean engineIsCertificateEntry(String alias) { throw new AssertionError(); }
    public String engineGetCertificateAlias(Certificate certificate) { throw new AssertionError(); }
    public void engineStore(OutputStream out, char[] password) { throw new AssertionError(); }
  }
}
