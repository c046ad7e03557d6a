<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="channel">Copie des dossiers</string>
  <string name="copying">Lifeboat copie les dossiers</string>
  <string name="restricted">Lifeboat risque de ne pas copier quand ce téléphone est verrouillé. Touchez ici et autorisez-le à fonctionner en arrière-plan.</string>
  <string name="starting">Démarrage…</string>
  <string name="failed">Lifeboat s’est arrêté et redémarre. Si ce message reste, prévenez la personne responsable du serveur.</string>
  <string name="no_key">Android ne fournit pas la clé des dossiers de ce téléphone. Redémarrez le téléphone. Ne supprimez pas l’application.</string>
  <string name="no_app">Ce téléphone n’a pas d’application pour cela.</string>
  <string name="saved">Le fichier est enregistré.</string>
  <string name="not_saved">Le fichier n’a PAS été enregistré.</string>
</resources>
