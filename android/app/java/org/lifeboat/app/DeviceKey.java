package org.lifeboat.app;

import android.security.keystore.KeyGenParameterSpec;
import android.security.keystore.KeyProperties;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.util.Locale;
import javax.crypto.KeyGenerator;
import javax.crypto.Mac;

/**
 * The 32 bytes with which the engine wraps the key of each site's records. They are stored nowhere: each start derives
 * them from a key that cannot leave the Android Keystore.
 */
final class DeviceKey {
  private static final String KEYSTORE = "AndroidKeyStore";
  private static final String ALIAS = "records";
  private static final String ALGORITHM = KeyProperties.KEY_ALGORITHM_HMAC_SHA256;
  private static final String PURPOSE = "lifeboat device key 1";

  private DeviceKey() {}

  /** Returns the bytes, in hex, for the engine whose folder is given. */
  static String hexFor(File records) throws GeneralSecurityException, IOException {
    // A Keystore that is failing can say that it has no such key, so only the folder decides whether to make one.
    if (!records.exists()) {
      KeyGenerator generator = KeyGenerator.getInstance(ALGORITHM, KEYSTORE);
      generator.init(new KeyGenParameterSpec.Builder(ALIAS, KeyProperties.PURPOSE_SIGN).build());
      generator.generateKey();
    }
    KeyStore store = KeyStore.getInstance(KEYSTORE);
    store.load(null);
    Key key = store.getKey(ALIAS, null);
    if (key == null) {
      throw new KeyStoreException("the Keystore has no key for the records");
    }
    Mac mac = Mac.getInstance(ALGORITHM);
    mac.init(key);
    byte[] derived = mac.doFinal(PURPOSE.getBytes(StandardCharsets.US_ASCII));
    return String.format(Locale.ROOT, "%064x", new BigInteger(1, derived));
  }
}
